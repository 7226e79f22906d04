# The rush on full cores

## The problem

With 21 validators and the load on one 32-core machine, `benchmarks/whole-day.sh` showed a worse rush than on 3.0.0, although a bid cost a third less processor time over the day.

| | 3.0.0 | before the fix below |
| --- | --- | --- |
| calm: rush wait, ms | 1,041 | 2,107 |
| calm: missed bids | 36 | 4,608 |
| calm: the generator's lateness, ms | 13 | 131 |
| `kill_spare_late`: rush wait, ms | 1,095 | 2,267 |
| a quarter of the day: rush wait, ms | 340 | 574 |

The largest cause is fixed. **The rush on such a machine is probably still worse than on 3.0.0**, and the days above were not run again.

## How it was traced

`benchmarks/last-seconds.py` reads how long each thread ran and waited for a core. To fit in more runs, the day was `--seed 9101 --scale 0.375 --seconds 45`, which has the standard day's rates and a
shorter peak. The machines were AMD EPYC of family 25. The first three runs shared one, and the last three another. These are all the runs, in order, and two of each are too few for a range.

| build | rush wait, ms | missed | lateness, ms | results, s | cores on background work in the last 2 s | cores on the load | wait for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3.0.0 | 727 | 0 | 11 | 8.4 | 0.7 | 1.4 | 7 |
| before | 1,473 | 4,814 | 42 | 5.3 | 7.1 | 2.0 | 2 |
| the same, with a profiler in three processes | 1,427 | 2,507 | 47 | 4.8 | | | 5 |
| after | 1,094 | 301 | 93 | 5.6 | 1.3 | 2.4 | 92 |
| 3.0.0 | 449 | 0 | 10 | 8.9 | 1.5 | 1.7 | 24 |
| after | 608 | 0 | 25 | 4.7 | under 0.1 | 2.5 | 6 |

Every promise held in all six. The profile showed that the background work was shares, which [should get only spare time](spare-time.md) in the last 5 s.

## The cause

3.0.0 left 16% of the machine idle, which is 5.1 of 32 cores. To respect a container's quota, `SpareCores` had been changed to leave 16% of the process's own four, or 0.64. It compared that with
all the idle cores of the machine. So each of the 21 saw the same few idle cores, and each started jobs for them.

A process now counts only its part of the idle cores, here 4 in 32 (a693c9fd). The quota still counts. Nothing changes for a validator that has a whole machine or cores of its own.
The price falls on a container with a quota on a host that is over 84% busy: it leaves its last shares for after the close, as it did on 3.0.0.

## What is left

These are cores in the last 2 s, in the two runs of each. None was removed by itself, so which of them causes the remaining wait is not known.

| threads | 3.0.0 | after | note |
| --- | --- | --- | --- |
| the load's event loops | 0.7, 0.8 | 1.5, 1.5 | a bid with a link is signed as it leaves, which is 30% of the load's time. `Linker` takes 10%, and checks a receipt's path a second time |
| urgent workers | 4.4, 4.4 | 5.9, 5.7 | mostly the check of new entries |
| normal workers | 4.1, 5.2 | 5.6, 5.8 | mostly the check of other lanes' signatures |
| the compilers | 2.2, 1.6 | 2.2, 2.4 | |
| the core threads | 8.3, 8.2 | 6.1, 6.8 | |

With 7 of 21 separate machines silent, the rush wait is 507 ms against 3.0.0's 430. This cause cannot explain that, and it was not traced. Nor was the slow start of cold, starved validators.

## Wrong guesses

- I expected the generator's signing to be the main cause, since its lateness had grown tenfold. It costs under one core, where the shares cost over six.
- Four validators on four cores did not show the fault: shares took 6% of their time. Each has half of such a machine, so the two rules differ little there.
