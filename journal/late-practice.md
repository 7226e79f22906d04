# Practice after a start in the rush

## The problem

The warm-up gives way 5 minutes before a close, so a process that restarted at -47 s met the close cold. With 7 others gone, every step waits for it.
On 21 four-core machines with AVX-512, the three that had restarted compiled for 0.5 to 1.0 core in the last 2 s, and warm ones for 0.1 to 0.2.
They had their amounts 0.8 to 1.2 s after the keys, where most warm ones took under 0.2 s. Their optimising compiler also kept its full priority, which only a finished warm-up lowered.

## Options

One real day had six restarts at -47 s, so that the variants met the same load. Each cell is one process. The machines differ by up to two times.

| variant | cores compiling in the last 2 s | ms from the keys to the amounts |
| --- | --- | --- |
| as it was | 0.71; 0.53 | 1,223; 402 |
| the compiler lowered at -6 s | 0.60 | 315 |
| a practice of the close, which did not finish | 1.29 | 334 |
| both | 0.33; 0.40 | 134; 292 |

Two later days ran both on other machines.

| | cores compiling in the last 2 s | ms from the keys to the amounts |
| --- | --- | --- |
| a quick machine, with neither | 0.46 | 647 |
| the same machine, with both | 0.24 | 84 |
| a middling machine, with both | 1.00; 0.81 | 372; 84 |
| a half-speed machine, with both | 0.98; 1.25 | 211; 369 |

The half-speed machine had 0.25 core idle from its start on, and its compilers never caught up with the real bids. The practice only lengthened their queue.
So a process now practises only if it has 1.25 cores idle at least 20 s before the close, and lowers its compiler at -6 s either way. That rule has no comparison of its own.
A start in the last 20 s keeps its compiler, since [a cold close needs that work](restarts.md#the-compilers-and-an-ahead-of-time-cache).

The practice costs about 0.6 core of compiling for 20 s, and 0.2 of its own at a low priority. It leaves out the warm-up's collections and its reserve, which would stop the real bids.

## What did not help

A warm validator's optimising compiler takes 0.65 s in the 2 s after a close, while the code that waits for it runs for only 40 ms. I took that for time stolen from the opening, and tried two lower priorities on three validators each, on two days.

| the compiler's priority | cores compiling until the result |
| --- | --- |
| a niceness of 12, as it is | 0.28 to 0.42 |
| a niceness of 19 | 0.28 to 0.39 |
| `SCHED_IDLE` | 0.22 to 0.34 |

So it mostly takes moments in which a core has nothing else. Both were set from outside the process, and neither was committed.

## What stands in the way

A restarted process on a slow machine still compiles for a whole core at the close, though now at a low priority. Java 25 can store profiles but no machine code, so only time cures that.
