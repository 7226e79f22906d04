#!/usr/bin/env python3
"""Finds what a validator's CPU time follows: CPU = a * ticks + b * seconds + c * bids.

It rehearses one day on this machine, whose rate of bids goes up in steps while the delay of ticks
alternates. Every 4 s it reads each thread's time from /proc, so it needs Linux. The packet counts are the
whole network namespace's. A release before 4.0.0 neither delays nor counts ticks, so their cost is in b.

    benchmarks/tick-cost.py            21 validators, for 32 cores
    benchmarks/tick-cost.py --short    7 validators, for 6 cores
"""

import argparse
import csv
import json
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from datetime import datetime, timezone
from pathlib import Path

TURN_S = 4  # As in the rehearsal's TickDelay.
LEAD_S = 8  # At the highest rate and not measured, so that the compiler sees the real auction first.
TAIL_S = 12  # Not in the fit, since validators and clients work differently near the close.
STANDARD_DAY_BIDS = 1_500_000

# By the start of a thread's name. The first that matches counts.
GROUPS = {
    "core": ("core",),
    "bulk": ("peers-bulk",),
    "peers": ("peers",),
    "store": ("store", "rocksdb"),
    "clients": ("bids", "strangers", "vert.x", "reader", "api"),
    "urgent": ("urgent",),
    "normal": ("normal",),
    "background": ("background",),
    "collector": ("GC ", "G1 ", "VM Thread"),
    "compiler": ("C1 ", "C2 "),
    "other": ("",),
}
COUNTED = [group for group in GROUPS if group != "compiler"]


def parse_options():
    def numbers(text):
        return [int(word) for word in text.split(",")]

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--short", action="store_true")
    parser.add_argument("--gavel", default="./gavel", help="the program to measure")
    parser.add_argument("--validators", type=int, default=21)
    parser.add_argument("--rates", type=numbers, default=[1500, 5000, 12000], help="bids a second")
    parser.add_argument("--delays", type=numbers, default=[11, 22], help="ms that a tick takes to arrive")
    parser.add_argument("--step", type=int, default=24, help="seconds at each rate")
    parser.add_argument("--own-connections", action="store_true")
    parser.add_argument("--jvm-flag", action="append", default=[], help="for the validators, such as a profiler")
    parser.add_argument("--keep", type=Path, help="a folder for the rehearsal's record")
    if parser.parse_args().short:
        parser.set_defaults(validators=7, rates=[1000, 4000], step=16)
    return parser.parse_args()


def write_day(options, day):
    """Gives a standard day's uneven bids new times. Returns those, in seconds from the close."""
    top = max(options.rates)
    steps = [(top, LEAD_S), *((rate, options.step) for rate in options.rates), (top, TAIL_S)]
    seconds = sum(length for _, length in steps)
    times, start = [], -seconds
    for rate, length in steps:
        times += (start + i / rate for i in range(rate * length))
        start += length
    subprocess.run(
        [options.gavel, "workload", day, "--steady", f"--seconds={seconds}",
         f"--scale={1.01 * len(times) / STANDARD_DAY_BIDS}", f"--validators={options.validators}",
         f"--threshold={-(-2 * options.validators // 3)}"],
        check=True, stdout=sys.stderr)
    with open(day / "bids.csv", newline="") as file:
        header, *rows = csv.reader(file)
    with open(day / "bids.csv", "w", newline="") as file:
        retimed = ([int(at * 1000), *row[1:]] for at, row in zip(times, rows))
        csv.writer(file, lineterminator="\n").writerows([header, *retimed])
    return times


def await_close(rehearsal):
    for line in rehearsal.stdout:
        print(line, end="", file=sys.stderr)
        if found := re.search(r"closes at ([-\d]+T[:\d]+)(\.\d+)?Z", line):
            return datetime.fromisoformat(found[1]).replace(tzinfo=timezone.utc).timestamp() + float(found[2] or 0)
    sys.exit("The rehearsal ended before it listed its lots.")


def validators_of(rehearsal):
    return subprocess.check_output(["pgrep", "-P", str(rehearsal.pid)], text=True).split()


def metrics_url(scratch):
    log = next(scratch.glob("**/validator-2/shard-0/validator.log")).read_text()
    return f"http://127.0.0.1:{re.search('metrics are served on port ([0-9]+)', log)[1]}/metrics"


def read_counters(pids, url):
    """Totals so far, for one validator on average. Times are in ms."""
    counters = Counter()
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
        try:
            name = (task / "comm").read_text()
            ran_ns, waited_ns, wakings = map(int, (task / "schedstat").read_text().split())
        except (FileNotFoundError, ProcessLookupError):
            continue
        group = next(group for group, starts in GROUPS.items() if name.startswith(starts))
        counters[group, task] = ran_ns / 1e6 / len(pids)
        counters[f"{group} wakings", task] = wakings / len(pids)
        counters[f"{group} waiting", task] = waited_ns / 1e6 / len(pids)
    sent_bytes, packets = re.search(r"lo:\s*(\d+)\s+(\d+)", Path("/proc/net/dev").read_text()).groups()
    counters["packets", None] = int(packets) / len(pids)
    counters["KB", None] = int(sent_bytes) / 1000 / len(pids)
    counters["seconds", None] = time.monotonic()
    with urllib.request.urlopen(url, timeout=10) as reply:
        ticks = re.search(r"^gavel_ticks_total (\S+)", reply.read().decode(), re.MULTILINE)
    counters["ticks", None] = float(ticks[1]) if ticks else 0
    return counters


def measure(pids, url, close, times):
    """What each turn of the delay has used. Threads are subtracted one by one, since some end meanwhile."""
    first = int(close + times[0] + LEAD_S) // TURN_S * TURN_S
    turns, before = [], None
    for end in range(first, int(close - TAIL_S + TURN_S / 2), TURN_S):
        time.sleep(max(0, end - time.time()))
        now = read_counters(pids, url)
        if before:
            turn = Counter(bids=sum(end - TURN_S <= close + at < end for at in times))
            for (name, _), used in (now - before).items():
                turn[name] += used
            turn["all"] = sum(turn[group] for group in COUNTED)
            turn["all wakings"] = sum(turn[f"{group} wakings"] for group in COUNTED)
            turns.append(turn)
        before = now
    return turns


def fit(turns, name):
    """Least squares, by elimination on the normal equations. A cause that never occurs gets 0."""
    causes = [cause for cause in ("ticks", "seconds", "bids") if any(turn[cause] for turn in turns)]
    rows = [[sum(turn[cause] * turn[other] for turn in turns) for other in [*causes, name]] for cause in causes]
    for i in range(len(rows)):
        pivot = [value / rows[i][i] for value in rows[i]]
        rows = [pivot if j == i else [v - row[i] * p for v, p in zip(row, pivot)] for j, row in enumerate(rows)]
    return Counter({cause: row[-1] for cause, row in zip(causes, rows)})


def report(turns, summary, validators):
    columns = ["bids", "ticks", "packets", "KB", "all", "core", "core waiting", "compiler"]
    print("Each turn, for one validator in a second (times in ms):")
    print("".join(f"{name:>13}" for name in columns))
    for turn in turns:
        print("".join(f"{turn[name] / turn['seconds']:13.1f}" for name in columns))
    whole = sum(turns, Counter())
    print("a and b are for one validator, and c for all together.")
    print(f"{'':10}{'a ms/tick':>10}{'b ms/s':>8}{'c us/bid':>9}{'mean ms/s':>10}{'wakings/s':>10}")
    for name in [*COUNTED, "all"]:
        cost = fit(turns, name)
        print(f"{name:10}{cost['ticks']:10.2f}{cost['seconds']:8.1f}{cost['bids'] * validators * 1000:9.0f}"
              f"{whole[name] / whole['seconds']:10.1f}{whole[f'{name} wakings'] / whole['seconds']:10.0f}")
    packets = fit(turns, "packets")
    print(f"packets: {packets['ticks']:.1f} a tick, {packets['seconds']:.0f} a second,",
          f"{packets['bids'] * validators:.2f} a bid; mean {whole['packets'] / whole['seconds']:.0f} a second,",
          f"at {whole['ticks'] / whole['seconds']:.1f} ticks")
    print("waits:", json.dumps(summary["waits"]))
    figures = ["passed", "rush_wait_ms", "missed_bids", "time_to_results_ms", "cpu_per_bid_us"]
    print(", ".join(f"{name} {summary.get(name)}" for name in figures))
    print(f"{whole['all'] * validators * 1000 / whole['bids']:.0f} us a bid in the measured turns, without the compiler")


def main():
    options = parse_options()
    with tempfile.TemporaryDirectory() as folder:
        work = Path(folder)
        record = options.keep or work / "record"
        times = write_day(options, work / "day")
        # A validator sizes its pools and its ticks by its cores, so it is told of the four that it should have.
        flags = [f"-Xmx{max(900, len(times) // 400)}m", "-XX:ActiveProcessorCount=4",
                 f"-Dgavel.tickDelayMs={','.join(map(str, options.delays))}", *options.jvm_flag]
        command = [options.gavel, "rehearse", work / "day", "--out", record, "--scratch", work,
                   *(f"--jvm-flag={flag}" for flag in flags), *["--own-connections"] * options.own_connections]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as rehearsal:
            try:
                close = await_close(rehearsal)
                turns = measure(validators_of(rehearsal), metrics_url(work), close, times)
                print(rehearsal.stdout.read(), end="", file=sys.stderr)
                rehearsal.wait()
            finally:
                rehearsal.terminate()
        report(turns, json.loads((record / "summary.json").read_text()), options.validators)
        return rehearsal.returncode


if __name__ == "__main__":
    sys.exit(main())
