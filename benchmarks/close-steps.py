#!/usr/bin/env python3
"""Prints, for each shard, the median time from an auction's close to each step after it, in ms.

    benchmarks/close-steps.py AUCTION_NAME FOLDER_WITH_LOGS
"""
import collections
import pathlib
import re
import statistics
import sys

auction, folder = sys.argv[1:]
times = collections.defaultdict(lambda: collections.defaultdict(list))
for log in pathlib.Path(folder).rglob("validator-*-shard-*.log"):
    shard = int(log.stem.rpartition("-")[2])
    for steps in re.findall(f"auction {re.escape(auction)} is settled; ms after the close: ([^;\n]*)", log.read_text(errors="replace")):
        for step, ms in re.findall(r"([a-z_]+) (-?\d+)", steps):
            times[shard][step].append(int(ms))
for shard, steps in sorted(times.items()):
    print(f"shard {shard}:", ", ".join(f"{step} {statistics.median(ms):.0f}" for step, ms in steps.items()))
