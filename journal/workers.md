# Workers: a pool for each priority

## The problem

Shares are made during bidding, in jobs of tens of milliseconds, and should use every idle core. A receipt needs several
short jobs one after another. If each waits for a long job to end, the waits add up to more than the network's.

## Options

`WorkersBenchmark` fills 4 cores with 20 ms background jobs, and times a 1 ms urgent job from the core thread and back.
Two runs of 2,000 samples on a quiet machine; the variants differ from `Workers` by a line or two.
Only the third was committed (237c072), and the benchmark came in c84002d.

| | median | 99% | background jobs a second |
| --- | --- | --- | --- |
| one pool, urgent jobs first in its queue | 16.0 ms | 18.7, 18.2 ms | 215, 216 |
| a pool for each priority | 1.0 | 5.0, 5.0 | 203, 202 |
| the same, background at niceness 10 | 1.0 | 3.7, 2.8 | 193, 194 |
| the same, at niceness 19 | 1.0 | 1.5, 1.6 | 195, 196 |

I had expected niceness to be the main thing. It is the separate pools: Linux already prefers a thread that has just woken
to one that has been running. Niceness only trims the tail. (The one-pool row does more background work because its
samples take longer, so fewer urgent jobs run each second.)

## What niceness costs

A garbage collection stops every thread, and waits for the last. On a machine that other processes have filled, a nice
thread may not be scheduled for a long time, and then the whole validator waits for it. With 21 validators on one
32-core machine, 60,000 bids in 20 s, which saturates it:

| | waiting for threads to stop, for each process | longest such wait | 90% of receipts | 99% | results |
| --- | --- | --- | --- | --- | --- |
| niceness 10 (two runs) | 831, 1,005 ms | 201, 210 ms | 809, 682 ms | 1,649, 1,668 ms | 3.7, 3.5 s |
| none (one run) | 363 ms | 52 ms | 1,258 ms | 2,345 ms | 3.3 s |

So it is a trade there: longer pauses, and yet quicker receipts. I kept 10, and did not take 19, which is best on a
machine of its own but has a seventh of the weight and would be starved for longer on a shared one.

## All cores for share work

Release 1.2.0 gave background work half of the cores, and stopped it in the last 3 s. At the peak, share work needs 32 of the
cluster's 84 cores. With 7 validators gone, half of the rest is 28, so a backlog was certain. Since 86f5cb0 it may use every core,
and until [the last seconds](spare-time.md) only niceness holds it back. [The faster opening](faster-opening.md) has the sums.
