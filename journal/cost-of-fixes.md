# What the fixes of 5.0.0 cost

The fixes touch the bid path, so 15c20440 was timed against 4.0.0 (8e734d4b). Each ran three times, in turn, on an
otherwise idle machine with 32 cores:

    benchmarks/whole-day.sh --audit --scale 0.2 --seconds 30 --seed 7 --amend 10

That is 300,000 bids, a fifth of the standard day. Every run kept every promise and passed its audit.

| run | 4.0.0, first | second | third | 15c20440, first | second | third |
| --- | --- | --- | --- | --- | --- | --- |
| rush wait, ms | 886 | 1,097 | 770 | 1,000 | 1,066 | 612 |
| median wait, ms | 59 | 71 | 57 | 62 | 69 | 53 |
| missed bids | 307 | 332 | 0 | 454 | 524 | 0 |
| missed bids sent 400 ms or more before the close | 0 | 0 | 0 | 0 | 0 | 0 |
| last safe moment, ms before the close | 280 | 340 | 200 | 360 | 400 | 220 |
| time to results, ms | 3,313 | 3,265 | 3,071 | 3,680 | 3,922 | 3,168 |
| processor time for each bid, µs | 2,637 | 2,678 | 2,586 | 2,725 | 2,815 | 2,486 |
| the generator's lateness at 99.9%, ms | 84 | 53 | 39 | 55 | 73 | 41 |

Every median but that of the early missed bids is worse, and the two ranges overlap on every figure. The time to results
and the last safe moment were worse in all three pairs, so they may be a real cost: 13% and 80 ms by the medians. The
fixes were timed together, so the runs do not say which one costs it.
