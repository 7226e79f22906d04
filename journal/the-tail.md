# The tail of the rush

## The problem

With links, waves and flat storage (4d769555), the standard day cost less processor time than on 3.0.0, but its rush wait was worse. These are single days with one seed, in
the order run, on 21 four-core machines 20 ms apart, with 14 more for the load and a client for each account. None missed a bid.

| build | rush wait, ms | median, ms | results, s | CPU per bid, µs |
| --- | --- | --- | --- | --- |
| 4d769555 | 451 | 97 | 2.18 | 1,225 |
| 3.0.0 | 247 | 83 | 1.91 | 1,722 |
| 4d769555 | 372 | 99 | 2.15 | 1,246 |
| 4d769555, `--no-links` | 531 | 104 | 2.35 | 1,674 |

The last 10 s matched 3.0.0, and the worst seconds were those with a burst.

## The question for separate machines

Where do the slowest 0.1% of bids spend their time, on a calm day and with 7 validators gone, and does removing each cause shorten the rush wait?
The day fills one 32-core machine, so there every wait is a wait for a core, and loopback has no distance. The smallest cluster that answers is the one above.
The same days show what the other changes do to the time to results and the CPU per bid, and whether the quarter-hour day passes.
