#!/usr/bin/env python3
"""Shows where a day's rush wait comes from: single bids and bursts apart, by the second.

    benchmarks/waits.py WORKLOAD_DIR RECORDS_DIR
"""
import csv
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

BURST = 16
TIMELY_MS = 250


def percentile(waits, share):
    return round(waits[math.ceil(share * len(waits)) - 1])


def describe(waits):
    waits = sorted(waits)
    return " ".join(str(percentile(waits, share)) for share in (0.5, 0.9, 0.99, 0.999, 1))


def main(day, records):
    bids = [(int(bid["at_ms"]), bid["account"]) for bid in csv.DictReader(open(Path(day) / "bids.csv"))]
    together = Counter(bids)
    singles, bursts, seconds = defaultdict(list), defaultdict(list), defaultdict(list)
    for history in Path(records).rglob("*history*.csv"):
        for row in csv.DictReader(open(history)):
            at_ms, account = bids[int(row["row"]) - 1]
            if not -90_000 <= at_ms <= -TIMELY_MS:
                continue
            if row["answer"] == "acknowledged":
                wait = int(row["answered_us"]) / 1000 - at_ms
                seconds[at_ms // 1000].append(wait)
                (bursts[at_ms, account] if together[at_ms, account] >= BURST else singles[at_ms // 1000]).append(wait)
    print("rows due in the last 5 s:", sum(-5_000 <= at_ms < 0 for at_ms, _ in bids))
    print("Waits in ms: median, 90%, 99%, 99.9% and longest")
    print("single bids:", describe(wait for waits in singles.values() for wait in waits))
    print("their last seconds:", "; ".join(describe(singles[second]) for second in sorted(singles)[-3:]))
    if singles:
        print("each second's 99.9%:", describe(percentile(sorted(waits), 0.999) for waits in singles.values()))
    if bursts:
        print("each burst's last:", describe(max(waits) for waits in bursts.values()))
    worst = max(seconds, key=lambda second: percentile(sorted(seconds[second]), 0.999))
    print(f"rush wait {percentile(sorted(seconds[worst]), 0.999)} ms, at {worst} s")


if __name__ == "__main__":
    main(*sys.argv[1:])
