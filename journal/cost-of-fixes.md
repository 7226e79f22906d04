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

## A second timing, at f227b819

After more fixes, f227b819 was timed against 4.0.0 with the same command. Each ran three times, in turn and with no
warm-up, on an otherwise idle virtual machine with 32 cores and a shared host. No run failed: every run kept every
promise and passed its audit.

| run | 4.0.0, first | second | third | f227b819, first | second | third |
| --- | --- | --- | --- | --- | --- | --- |
| rush wait, ms | 983 | 791 | 1,049 | 887 | 947 | 1,068 |
| rush wait up to 400 ms before the close, ms | 860 | 642 | 1,049 | 744 | 947 | 1,068 |
| median wait, ms | 74 | 55 | 61 | 76 | 61 | 61 |
| missed bids | 2,006 | 232 | 0 | 310 | 151 | 32 |
| missed bids sent 400 ms or more before the close | 0 | 0 | 0 | 0 | 0 | 0 |
| last safe moment, ms before the close | 360 | 290 | 230 | 270 | 270 | 260 |
| time to results, ms | 3,848 | 3,239 | 3,649 | 4,959 | 4,424 | 4,452 |
| processor time for each bid, µs | 2,601 | 2,483 | 2,643 | 2,884 | 2,792 | 2,834 |
| the generator's lateness at 99.9%, ms | 29 | 34 | 59 | 28 | 59 | 87 |
| time the cores waited for the host, s | 188 | 4 | 26 | 71 | 6 | 17 |

Two figures show a cost: on each, every run of f227b819 was worse than every run of 4.0.0. By the medians, the time to
results rose 22% (3,649 to 4,452 ms) and the processor time for each bid 9% (2,601 to 2,834 µs).

On every other figure the ranges overlap, so the runs show neither a cost nor a gain, and do not rule out a small one.
The medians are better for the rush wait (983 to 947 ms), the missed bids (232 to 151) and the last safe moment (290 to
270 ms), so the 80 ms of the first timing did not recur. They are worse for the rush wait up to 400 ms before the close
(860 to 947 ms) and the generator's lateness (34 to 59 ms), and the same for the median wait (61 ms).

The first pair waited longest for the host, above all the run of 4.0.0 that missed 2,006 bids; the runs do not show that
the wait caused the misses. Three runs each, on one seed and a fifth of the day, give only a rough size for the two
costs. They do not say which fix is the cause. Nor do they measure what was added since 15c20440, which was timed on
another occasion.

## The whole standard day

8e734d4b and de91bdf3 ran in turn, three times each, with all 21 validators and the load on one machine of 32 cores:

    benchmarks/whole-day.sh --audit [--busy-exchange] --seed 7

Only de91bdf3 had the busy exchange, since that can kill 4.0.0. It enrolled, credited and read 8 or 9 times in a run, from the listing to the result. Its commands share the cores, so these figures overstate the fixes' cost by an unknown amount.

| run | 4.0.0, first | second | third | de91bdf3, first | second | third |
| --- | --- | --- | --- | --- | --- | --- |
| rush wait, ms | 12,796 | 3,176 | 1,496 | 3,482 | 2,312 | 4,037 |
| missed bids | 138,872 | 5,867 | 360 | 7,833 | 17,360 | 13,229 |
| last safe moment, ms before the close | | 840 | 320 | 880 | 780 | 1,330 |
| time to results, ms | 28,789 | 13,501 | 9,737 | 13,858 | 11,110 | 13,259 |
| processor time for each bid, µs | 1,814 | 1,844 | 1,793 | 1,967 | 1,882 | 1,958 |
| time the cores waited for the host, s | 3,009 | 383 | 68 | 89 | 372 | 174 |

All three runs of de91bdf3 passed the check and the audit. The first run of 4.0.0, which its host starved, failed the check with 268 bids that were passed over.
Processor time for each bid is 8% higher by the medians, with no overlap. The machine is full in the last second, and there de91bdf3 missed more bids than either unstarved run of 4.0.0.

## The standard day with seven killed

The same machine ran 8e734d4b and 04cc8990 in turn, with `--faults kill_spare --amend 10` added. Again only the newer had the busy exchange. All six runs passed the check and the audit, and missed no bid.

| run | 4.0.0, first | second | third | 04cc8990, first | second | third |
| --- | --- | --- | --- | --- | --- | --- |
| rush wait, ms | 455 | 460 | 387 | 485 | 535 | 443 |
| last safe moment, ms before the close | 100 | 130 | 100 | 220 | 180 | 160 |
| time to results, ms | 7,078 | 7,297 | 7,269 | 9,203 | 8,512 | 7,947 |
| processor time for each bid, µs | 1,677 | 1,679 | 1,612 | 1,827 | 1,796 | 1,747 |
| time the cores waited for the host, s | 48 | 27 | 14 | 220 | 23 | 13 |

By the medians, results take 17% longer, a bid takes 7% more processor time, and the last safe moment is 80 ms earlier. None of those ranges overlap.

## The standard day after the last change to the validators

8e734d4b and 429a2797 ran in turn as for [the whole standard day](#the-whole-standard-day), and only the newer had the busy exchange. All six runs passed the check and the audit.

| run | 4.0.0, first | second | third | 429a2797, first | second | third |
| --- | --- | --- | --- | --- | --- | --- |
| rush wait, ms | 1,678 | 1,949 | 2,767 | 2,165 | 2,714 | 2,951 |
| missed bids | 4,561 | 5,387 | 5,662 | 5,071 | 4,491 | 4,381 |
| last safe moment, ms before the close | 480 | 560 | 560 | 550 | 520 | 480 |
| time to results, ms | 10,657 | 10,955 | 12,022 | 10,811 | 12,095 | 13,021 |
| processor time for each bid, µs | 1,823 | 1,830 | 1,877 | 1,864 | 1,876 | 1,939 |
| time the cores waited for the host, s | 20 | 64 | 267 | 16 | 15 | 62 |

The rush wait, the time to results and the processor time were worse in each pair: by 39%, 10% and 3% in the medians. All ranges overlap.

## The fixes of 6.0.0

f29b217f (5.0.0) and 6b4a2866 ran in turn, with 21 validators and the load on one machine of 32 cores without AVX-512. The later commits changed no validator.

    benchmarks/whole-day.sh --audit --seed 7

| run | 5.0.0, first | second | third | 6b4a2866, first | second | third |
| --- | --- | --- | --- | --- | --- | --- |
| rush wait, ms | 1,816 | 3,574 | 2,480 | 1,918 | 3,205 | 1,505 |
| missed bids | 3,727 | 17,777 | 7,376 | 16,050 | 13,830 | 1,346 |
| last safe moment, ms before the close | 570 | 1,420 | 590 | 710 | 1,330 | 390 |
| time to results, ms | 11,108 | 13,919 | 11,111 | 10,727 | 11,649 | 10,746 |
| processor time for each bid, µs | 1,858 | 1,972 | 1,929 | 1,914 | 1,897 | 1,923 |
| time the cores waited for the host, s | 15 | 23 | 30 | 10 | 57 | 110 |

All six passed the check and the audit. Every range overlaps, so these runs show neither a cost nor a gain. The machine is full in the last second, and missed bids vary tenfold between runs of one build.
This day's accounts only send, so it says nothing of the rewritten trader's speed.
