#!/usr/bin/env python3
"""Records how this machine spends its time, four times a second, until it is stopped. Linux only.

    benchmarks/machine-samples.py FILE.samples

Each line is JSON with counters that only grow. `where-time-goes.py` reads them.
"""
import json
import re
import sys
import time
from collections import Counter
from pathlib import Path

PROCESSOR = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def machine():
    with open("/proc/stat") as stat:
        counters = dict(zip(PROCESSOR, (int(ticks) * 10 for ticks in stat.readline().split()[1:])))
    links = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:] if "lo:" not in line]
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    tcp = dict(zip(names, values))
    return counters | {
        "sent_bytes": max(int(link[9]) for link in links),
        "sent_segments": int(tcp["OutSegs"]),
        "resent_segments": int(tcp["RetransSegs"]),
        "accepted": int(tcp["PassiveOpens"]),
        "disk_ms": max(int(disk[12]) for disk in disks),
    }


class Threads:
    """Adds up, for each kind of thread, the ms for which it has run and has waited for a core."""

    def __init__(self):
        self.last, self.kinds, self.ran, self.waited = {}, {}, Counter(), Counter()

    def find(self):
        self.kinds = {}
        for thread in Path("/proc").glob("[0-9]*/task/*"):
            try:
                self.kinds[f"{thread}/schedstat"] = re.sub(r"[-#/:\d\s]", "", (thread / "comm").read_text())[:11]
            except OSError:
                pass  # It has ended.

    def sample(self):
        for path, kind in self.kinds.items():
            try:
                with open(path, "rb", buffering=0) as file:
                    ran, waited, _ = map(int, file.read(80).split())
            except OSError:
                continue
            earlier = self.last.get(path, (0, 0))
            self.ran[kind] += (ran - earlier[0]) / 1e6
            self.waited[kind] += (waited - earlier[1]) / 1e6
            self.last[path] = ran, waited
        return {kind: [round(ran), round(self.waited[kind])] for kind, ran in self.ran.items() if ran >= 200}


def main(file):
    threads = Threads()
    with open(file, "w", buffering=1) as out:
        while True:
            threads.find()
            for _ in range(20):
                time.sleep(0.25 - time.time() % 0.25)
                print(json.dumps({"ms": round(time.time() * 1000), **machine(), "threads": threads.sample()}, separators=(",", ":")), file=out)


if __name__ == "__main__":
    main(*sys.argv[1:])
