#!/usr/bin/env python3
"""Stops a random process for 50 to 250 ms, one at a time, until a close.

    benchmarks/stalls.py CLOSE_UNIX_MS STALLS_A_SECOND PID...
"""
import os
import random
import signal
import sys
import time

close, rate, processes = int(sys.argv[1]) / 1000, float(sys.argv[2]), [int(pid) for pid in sys.argv[3:]]
while rate > 0 and time.time() < close:
    process, seconds = random.choice(processes), random.uniform(0.05, 0.25)
    try:
        os.kill(process, signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(process, signal.SIGCONT)
    except ProcessLookupError:
        pass  # One of the day's faults has killed it.
    time.sleep(max(0, 1 / rate - seconds) * random.uniform(0.5, 1.5))
