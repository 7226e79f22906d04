#!/usr/bin/env python3
"""Prints where a day's time went on separate machines, as tables in Markdown.

    benchmarks/where-time-goes.py AUCTION_NAME CLOSE_UNIX_MS FOLDER [MACHINES_TO_LEAVE_OUT...]

FOLDER has one folder for each machine, with its validators' logs, if any, and the file of `machine-samples.py`.
"""
import bisect
import json
import math
import re
import statistics
import sys
from collections import defaultdict
from pathlib import Path

PHASES = ("seal", "close_entry", "held", "keys", "result")


class Machine:
    def __init__(self, samples, auction):
        self.name = samples.parent.name
        self.samples = [json.loads(line) for line in samples.read_text().split("\n")[:-1]]
        logs = list(samples.parent.rglob("validator-*-shard-*.log"))
        self.validates, self.steps = bool(logs), {}
        for log in logs:
            for steps in re.findall(f"auction {re.escape(auction)} is settled; ms after the close: ([^;\n]*)", log.read_text(errors="replace")):
                self.steps = {step: int(ms) for step, ms in re.findall(r"([a-z_]+) (-?\d+)", steps)}

    def rate(self, counter, start, end):
        """How much a counter grew for each ms between two times. It is taken to grow evenly between samples."""
        return (self.at(counter, end) - self.at(counter, start)) / max(1, end - start)

    def at(self, counter, ms):
        after = min(max(1, bisect.bisect(self.samples, ms, key=lambda sample: sample["ms"])), len(self.samples) - 1)
        one, two = self.samples[after - 1], self.samples[after]
        return counter(one) + (counter(two) - counter(one)) * (ms - one["ms"]) / (two["ms"] - one["ms"])


def total(*names, scale=1.0):
    return lambda sample: scale * sum(sample[name] for name in names)


def thread(kind, column):
    return lambda sample: sample["threads"].get(kind, (0, 0))[column]


COLUMNS = {
    "computing": total("user", "nice"),
    "kernel": total("system", "irq", "softirq"),
    "stolen": total("steal"),
    "idle": total("idle", "iowait"),
    "disk busy": total("disk_ms"),
    "MB/s sent": total("sent_bytes", scale=1e-3),
    "1,000 segments/s": total("sent_segments"),
    "resent/s": total("resent_segments", scale=1000),
    "accepted/s": total("accepted", scale=1000),
}


def percentile(values, part):
    return sorted(values)[math.ceil(part * len(values)) - 1]


def table(head, rows):
    for row in (head, ["---"] * len(head), *rows):
        print("|", " | ".join(map(str, row)), "|")
    print()


def steps(validators, close):
    rows = []
    for step in max((machine.steps for machine in validators), key=len):
        times = {machine: machine.steps[step] for machine in validators if step in machine.steps}
        last = max(times, key=times.__getitem__)
        use = ", ".join(f"{name} {last.rate(COLUMNS[name], close, close + max(250, times[last])):.1f}" for name in ("computing", "stolen", "idle"))
        rows.append([step, *(percentile(times.values(), part) for part in (0.5, 0.9, 1)), f"{last.name}: {use}"])
    table(["ms after the close", "half", "90%", "last", "the last one's cores until then"], rows)


def use(title, machines, close, moments):
    def median(counter):
        return statistics.median(machine.rate(counter, close + start, close + end) for machine in machines)

    rows = []
    for (_, start), (name, end) in zip(moments, moments[1:]):
        kinds = {kind: median(thread(kind, 0)) for kind in machines[0].samples[-1]["threads"]}
        busiest = ", ".join(f"{kind} {kinds[kind]:.2f}/{median(thread(kind, 1)):.2f}"
                            for kind in sorted(kinds, key=kinds.__getitem__, reverse=True) if kinds[kind] >= 0.04)
        rows.append([f"{start / 1000:g} to {end / 1000:g} s {name}".strip(), *(f"{median(counter):.2f}" for counter in COLUMNS.values()), busiest])
    table([f"cores of the median {title}", *COLUMNS, "threads, running/waiting for a core"], rows)


def main(auction, close_ms, folder, *left_out):
    machines, close = defaultdict(list), int(close_ms)
    for samples in sorted(Path(folder).rglob("*.samples")):
        if samples.parent.name in left_out:
            continue
        machine = Machine(samples, auction)
        machines["finished" if machine.steps else "gone" if machine.validates else "load"].append(machine)
    validators = machines["finished"]
    print(f"{len(validators)} validators settled, and {len(machines['gone'])} did not.\n")
    steps(validators, close)
    moments = [("", ms) for ms in (-90_000, -10_000, -3000, -1000)]
    moments += [(f"({phase})", percentile([machine.steps[phase] for machine in validators if phase in machine.steps], 0.9))
                for phase in PHASES]
    moments.append(("", moments[-1][1] + 1000))
    use("validator", validators, close, moments)
    if machines["load"]:
        use("load host", machines["load"], close, moments)


if __name__ == "__main__":
    main(*sys.argv[1:])
