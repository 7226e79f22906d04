#!/usr/bin/env python3
"""Times the results after every validator restarts at the close, with the current folder's ./gavel.

    benchmarks/restart.py FOLDER [OPTIONS OF gavel workload]

The first call plays a day, kills its validators 150 ms after the close, and keeps their stores in FOLDER. Each later call starts
them on a copy, with four cores each, and prints the seconds from their launch. Use as many validators as have such cores.

With SPARE=1 they start one short of a quorum. A warm spare with one core then takes the last validator's place, and the seconds run from then.
With LATE=1 they are killed 3 s before the close, and the last of a quorum is launched once the others are idle. The seconds run from then.
"""
import collections
import contextlib
import datetime
import json
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

CORES = 4
GAVEL = os.environ.get("GAVEL", "target/gavel/bin/gavel")
HEAP = os.environ.get("HEAP", "-Xmx4g")
LATE = os.environ.get("LATE")
folder = Path(sys.argv[1]).resolve()
data, kept, day_log = folder / "data", folder / "kept", folder / "day.log"


def wait_for(process, condition):
    while not condition():
        if process.poll() is not None:
            sys.exit(f"a process has ended early: see the logs in {folder}")
        time.sleep(0.1)


def close_time():
    found = re.search(r"closes at (\S+Z)", day_log.read_text())
    return found and datetime.datetime.fromisoformat(found[1]).timestamp()


def play():
    data.mkdir(parents=True)
    subprocess.run(["./gavel", "workload", folder / "day", "--recipe-only", "--faults", "kill_all_after", *sys.argv[2:]], check=True)
    faults = folder / "day" / "faults.csv"
    rows = "".join(row for row in faults.open().readlines() if ",start," not in row)
    faults.write_text(re.sub(r"(?m)^150,", "-3000,", rows) if LATE else rows)
    with day_log.open("w") as log:
        day = subprocess.Popen(
            ["./gavel", "rehearse", folder / "day", "--out", folder / "record", "--scratch", data, f"--jvm-flag={HEAP}"],
            stdout=log, stderr=log)
    try:
        wait_for(day, lambda: close_time() and time.time() > close_time() + 2)
        shutil.copytree(data, kept, ignore=shutil.ignore_patterns("socket"))
    finally:
        day.terminate()
        day.wait()


def cpu_by_thread(pid):
    seconds = collections.Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name = re.sub(r"[-#]?\d+$", "", (task / "comm").read_text().strip())
            seconds[name] += int((task / "schedstat").read_text().split()[0]) / 1e9
    return seconds


def launch(config, cores, log):
    options = f"{HEAP} {os.environ.get('GAVEL_JAVA_OPTS', '')}"
    return subprocess.Popen(
        ["taskset", "-c", ",".join(map(str, cores)), GAVEL, "validator", "run", config],
        env=dict(os.environ, GAVEL_JAVA_OPTS=options), stdout=log.open("w"), stderr=subprocess.STDOUT)


def spare_for(config):
    own = json.loads(config.read_text())
    spare = data / "spare.json"
    spare.write_text(json.dumps({
        "format": "gavel-spare", "version": 1, "cluster": own["cluster"], "keys": own["keys"], "data": "spare",
        "endpoint": {"host": "127.0.0.1", "peerPort": 7400, "apiPort": 7443}, "metrics": own["metrics"]}))
    return spare


def is_idle(process):
    before = cpu_by_thread(process.pid).total()
    time.sleep(1)
    return cpu_by_thread(process.pid).total() - before < 0.1


def wait_until_idle(validators):
    for log, validator in validators.items():
        wait_for(validator, lambda: re.search("is validator|is the spare", log.read_text()) and is_idle(validator))


def restart():
    shutil.rmtree(data, ignore_errors=True)
    shutil.copytree(kept, data)
    os.sync()
    cores = sorted(os.sched_getaffinity(0))
    configs = sorted(data.glob("*/plan/cluster/validator-*/shard-0/config.json"))
    quorum = json.loads((folder / "day" / "day.json").read_text())["threshold"]
    validators = {}
    spare = None
    try:
        if os.environ.get("SPARE"):
            spare_config, spare_log = spare_for(configs[-1]), folder / "spare.log"
            spare = validators[spare_log] = launch(spare_config, [cores.pop()], spare_log)
            wait_for(spare, lambda: "warmed up" in spare_log.read_text())
            configs = configs[:quorum - 1]
        launched = time.time()
        for i, config in enumerate(configs[:quorum] if LATE else configs):
            if LATE and i == quorum - 1:
                wait_until_idle(validators)
                launched = time.time()
            log = folder / f"validator-{i + 1}.log"
            timed = validators[log] = launch(config, [cores[(CORES * i + j) % len(cores)] for j in range(CORES)], log)
        cpu_before = collections.Counter()
        if spare:
            wait_until_idle(validators)
            timed, cpu_before = spare, cpu_by_thread(spare.pid)
            subprocess.run([GAVEL, "validator", "replace", spare_config, "--shard", "0", "--gone"], check=True, stdout=sys.stderr)
            launched = time.time()
        for log, validator in validators.items():
            wait_for(validator, lambda: "ms after the close" in log.read_text())
        cpu = cpu_by_thread(timed.pid) - cpu_before
    finally:
        for validator in validators.values():
            validator.kill()
    steps = collections.defaultdict(list)
    for text in (log.read_text() for log in validators):
        steps["listening"].append(datetime.datetime.fromisoformat(re.search(r"(\S+Z) .* is validator", text)[1]).timestamp())
        for step, ms in re.findall(r"(\w+) (\d+)", re.search(r"ms after the close:(.*)", text)[1]):
            steps[step].append(close_time() + int(ms) / 1e3)
    print(f"one validator's processor time until the settlement, {cpu.total():.1f} s:", ", ".join(f"{name} {s:.1f}" for name, s in cpu.most_common(8)))
    print("the last validator's steps:", ", ".join(f"{step} {max(times) - launched:.2f}" for step, times in steps.items()))


restart() if kept.exists() else play()
