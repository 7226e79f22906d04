# The figures of 4.0.0

## The question

Earlier comparisons with 3.0.0 on separate machines had one run each, and only the gain in CPU was larger than the spread. Do the rush wait and
the time to results differ over three days each, calm and with seven validators silent? Does twice the day pass? Do reads still cost bids?
Loopback hides packets and distance, so this needs 21 machines and their load hosts. The calm days and the silent ones each get a set, side by side.

## What happened

No day ran. I started the 70 machines and sent them no command for 30 minutes, after which they were taken back. That wasted 140 core-hours.
The question is still open, and the manual's figures are still one run each.
