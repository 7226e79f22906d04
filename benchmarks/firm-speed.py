#!/usr/bin/env python3
"""Times books for one border, and what users and the log cost at the desk. It starts four validators.

PYTHONPATH=python/src benchmarks/firm-speed.py ROWS
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from gavel_desk import Desk

GAVEL = Path(__file__).resolve().parents[1] / "gavel"
ROWS = int(sys.argv[1])
BORDERS, LOTS, REPEATS = 20, 100, 9


def gavel(*words):
    return json.loads(subprocess.check_output([GAVEL, *words, "--json"], stderr=subprocess.DEVNULL))


def file(name, *lines):
    Path(name).write_text("\n".join(lines))
    return name


def book(price):
    return [
        {"lot": f"B0-{row % LOTS}", "amount": price + row // LOTS, "quantity": 1, "reference": f"step {row // LOTS}"}
        for row in range(ROWS)
    ]


def timed(what, work, repeats=REPEATS):
    times = []
    for turn in range(repeats):
        start = time.perf_counter()
        work(turn)
        times.append(1000 * (time.perf_counter() - start))
    print(f"{what}: median {statistics.median(times):.0f} ms, last {times[-1]:.0f}, worst {max(times):.0f}", flush=True)


def command(name, *more):
    rows = (",".join(map(str, row.values())) for row in book(7))
    path = file("book.csv", "lot,amount,quantity,reference", *rows)
    return lambda _: gavel("bid", "set", path, "--auction", name, *more)


def measure(owner):
    whole, part = Desk(owner).auction("whole"), Desk(owner).auction("part")
    timed("warming up", lambda turn: whole.set_book(book(turn + 1)), 3)
    timed("desk, whole book", lambda turn: whole.set_book(book(turn + 1)))
    timed("desk, one border", lambda turn: part.set_book(book(turn + 1), borders="B0"))
    timed("command after those, whole book", command("whole"), 3)
    timed("command after those, one border", command("part", "--border", "B0"), 3)
    put = lambda turn: whole.put([{"lot": "B1-0", "amount": turn + 1, "quantity": 1}])
    timed("put, no users", put, 100)
    gavel("firm", "add", "anna", "--right", "trade")
    timed("put, logged", put, 100)
    timed("desk, whole book, logged", lambda turn: whole.set_book(book(turn + 1)))
    log = Path("hydro/desk/log.jsonl")
    entry = next(line for line in log.read_text().split("\n") if '"put"' in line)
    first = json.loads(entry)["id"]
    with log.open("a") as out:
        out.writelines("\n" + entry.replace(first, f"{number:016x}") for number in range(10 * ROWS))
    timed(f"firm log, {10 * ROWS} entries", lambda _: gavel("firm", "log"), 3)


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    os.environ.update(
        GAVEL_CLUSTER="gavel-cluster/validator-1/cluster.json",
        GAVEL_EXCHANGE_KEY="gavel-cluster/exchange.key",
        GAVEL_ACCOUNT="hydro",
    )
    gavel("cluster", "up", "--validators", "4")
    try:
        key = gavel("account", "create", "hydro")["key"]
        gavel("exchange", "enrol", file("accounts.csv", "account,key", f"hydro,{key}"))
        gavel("exchange", "credit", file("credits.csv", "account,amount", "hydro,100000000"), "--reference", "1")
        lots = (f"B{border}-{lot},1000,0,B{border}" for border in range(BORDERS) for lot in range(LOTS))
        file("lots.csv", "lot,quantity,reserve,border", *lots)
        for name in ("whole", "part"):
            gavel("exchange", "list", "lots.csv", "--name", name, "--close", "+2h", "--collateral", "limit")
        with subprocess.Popen([GAVEL, "desk"], stdout=subprocess.PIPE, text=True) as desk:
            try:
                measure(desk.stdout.readline().split()[-1])
            finally:
                desk.terminate()
    finally:
        gavel("cluster", "down")
