#!/usr/bin/env python3
"""Shows which threads use this machine's cores just before a close, and which wait for one. Linux only.

    benchmarks/last-seconds.py CLOSE_UNIX_MS VALIDATORS_PID LOAD_PID

The ids are those of `gavel rehearse validators` and `gavel rehearse load`. `whole-day.sh` runs this.
"""
import re
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

MOMENTS = (-6, -2, 0)


def threads(pid):
    for thread in Path(f"/proc/{pid}/task").glob("*"):
        try:
            yield thread.name, (thread / "comm").read_text(), (thread / "schedstat").read_text()
        except OSError:
            pass  # It has ended.


def sample(pids):
    """Each thread's kind, and the seconds for which it has run and has waited for a core."""
    return {thread: (re.sub(r"[-#\d\s]", "", name)[:11], *(int(ns) / 1e9 for ns in times.split()[:2]))
            for pid in pids for thread, name, times in threads(pid)}


def describe(before, after, seconds):
    ran, waited = Counter(), Counter()
    for thread, (kind, run, wait) in after.items():
        _, earlier_run, earlier_wait = before.get(thread, (kind, 0, 0))
        ran[kind] += (run - earlier_run) / seconds
        waited[kind] += (wait - earlier_wait) / seconds
    kinds = ", ".join(f"{kind} {cores:.1f}/{waited[kind]:.1f}" for kind, cores in ran.most_common() if cores >= 0.1)
    return f"{ran.total():.1f}: {kinds}"


def main(close_ms, supervisor, load):
    validators = subprocess.check_output(["pgrep", "-P", supervisor], text=True).split()
    samples = []
    for moment in MOMENTS:
        time.sleep(max(0, int(close_ms) / 1000 + moment - time.time()))
        samples.append((time.time() - int(close_ms) / 1000, sample(validators), sample([load])))
    print("Threads running/waiting for a core")
    for (start, *before), (end, *after) in zip(samples, samples[1:]):
        for who, earlier, later in zip(("validators", "load"), before, after):
            print(f"{start:.1f} to {end:.1f} s, {who} {describe(earlier, later, end - start)}")


if __name__ == "__main__":
    main(*sys.argv[1:])
