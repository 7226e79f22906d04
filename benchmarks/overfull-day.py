#!/usr/bin/env python3
"""Plays the end of a day that has more bids than 21 validators can take, and prints its misses and the steps of its close.

The validators share one JVM, and the accounts share their connections. It needs Linux and a C compiler.
A slowed clock lets few cores stand in for many: with C cores and --slow N, a validator has C * N / 21, less the load's part.
The figures compare only with each other.

    benchmarks/overfull-day.py --peak 100000 --heap 30g                   on 32 cores
    benchmarks/overfull-day.py --peak 56000 --slow 8 --lead 0 --seal 40   on 3
"""

import argparse
import csv
import os
import re
import struct
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

HERE = Path(__file__).resolve().parent
HOME = HERE.parent / "target/gavel"
STANDARD_DAY_BIDS = 1_500_000

# Each second's part of the peak.
RISE = (0.03, 0.2, 0.45, 0.55, 0.65, 0.75, 0.82, 0.9, 0.95, 1)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--peak", type=int, required=True, help="bids in the last second")
    parser.add_argument("--slow", type=int, default=1)
    parser.add_argument("--lead", type=int, default=12, help="quiet seconds first, for the compiler")
    parser.add_argument("--seal", type=int, default=12, help="seconds for the load to seal its bids")
    parser.add_argument("--heap", default="8g", help="for all the validators")
    parser.add_argument("--jvm-flag", action="append", default=[], help="for the validators, such as -XX:UseAVX=2")
    return parser.parse_args()


def gavel(*arguments):
    return subprocess.check_output([HOME / "bin/gavel", *map(str, arguments)], text=True)


def write_day(rates, day):
    times = [second - len(rates) + i / rate for second, rate in enumerate(rates) for i in range(rate)]
    gavel("workload", day, "--steady", f"--seconds={len(rates)}", f"--scale={1.01 * len(times) / STANDARD_DAY_BIDS}")
    with open(day / "bids.csv", newline="") as file:
        header, *rows = csv.reader(file)
    with open(day / "bids.csv", "w", newline="") as file:
        retimed = ([int(at * 1000), *row[1:]] for at, row in zip(times, rows))
        csv.writer(file, lineterminator="\n").writerows([header, *retimed])


def validators_command(options, work):
    cores = len(os.sched_getaffinity(0))
    return [Path(os.environ["JAVA_HOME"]) / "bin/java",
            *(f"@{HOME}/libexec/{name}.options" for name in ("common", "validator", "marking-25")),
            f"-Xmx{options.heap}", f"-Xms{options.heap}", f"-Xmn{100 * cores + 1200}m", "-XX:+AlwaysPreTouch",
            "-XX:ActiveProcessorCount=4", f"-XX:ParallelGCThreads={cores}", f"-XX:CICompilerCount={max(3, cores // 3)}",
            *options.jvm_flag, "-cp", f"{HOME}/lib/*", HERE / "OneJvm.java", work / "plan/cluster"]


def await_line(log, pattern, process):
    while True:
        has_ended = process.poll() is not None
        if found := re.search(f".*{pattern}.*\n", log.read_text()):
            return found[0].strip()
        if has_ended:
            sys.exit(log.read_text()[-1500:])
        time.sleep(0.5)


def main():
    options = parse_options()
    rates = [int(part * options.peak) for part in (RISE[0],) * options.lead + RISE]
    with tempfile.TemporaryDirectory() as folder, ExitStack() as running:
        work = Path(folder)
        write_day(rates, work / "day")
        gavel("rehearse", "prepare", work / "day", work / "plan", "--hosts=127.0.0.1", "--jvm-flag=-XX:TieredStopAtLevel=1")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", work / "slow.so", HERE / "slow-clock.c"], check=True)
        (work / "clock").write_bytes(struct.pack("3q", 0, 0, options.slow))
        slowed = {**os.environ, "LD_PRELOAD": str(work / "slow.so"), "SLOW_CLOCK": str(work / "clock"),
                  "GAVEL_JAVA_OPTS": f"-Xms{options.peak // 16}m -Xmx{options.peak // 16}m -XX:+UseParallelGC"}

        def start(log, command):
            process = subprocess.Popen(command, env=slowed, stdout=running.enter_context(open(log, "w")), stderr=subprocess.STDOUT)
            running.enter_context(process)
            running.callback(process.kill)
            return process

        validators = start(work / "validators.log", validators_command(options, work))
        load = start(work / "load.log", ["nice", "-n", "-5", HOME / "bin/gavel", "rehearse", "load", work / "plan", "--slice=0",
                                         "--out", work / "reports"])
        await_line(work / "load.log", "Ready", load)
        close_ms = int(gavel("rehearse", "list", work / "plan", "--warm-within=0", f"--opens-in={options.seal}").split()[-1])
        opens_ns = (close_ms - 1000 * len(rates)) * 1_000_000
        with open(work / "clock", "r+b") as clock:
            clock.write(struct.pack("2q", opens_ns, opens_ns - time.time_ns() + time.monotonic_ns()))
        print(await_line(work / "validators.log", "is settled", validators))
        print(await_line(work / "validators.log", "heads and withdrawals", validators))
        print(f"{sum(rates):,} bids.", await_line(work / "load.log", "missed", load))


if __name__ == "__main__":
    main()
