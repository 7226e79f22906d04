# What lines cost on the standard day

## The question

[Numbered lines](lines.md) were made to end wrong answers, but they also give the validators and the tally a table of lines to keep.
Does the standard day of 1.5 million bids pay for that?

Three runs of each version show no cost. They also cannot exclude a small one, because the machine was disturbed in four of the six.

## How it was measured

The commits are 91e96245, which is 3.0.0, and f61e9227, which has lines. The second has other fixes too, so this compares two versions and not one change.

The machine was a virtual one with 32 AMD EPYC cores and 128 GiB. It ran all 21 validators and the load, so **these figures compare only with each other**.
The versions ran alternately, 3.0.0 first, with a new seed for each pair and no run left out. With the two checkouts side by side as `start` and `candidate`, run this in each:

    ./gavel --version                                          # builds
    bash ../candidate/benchmarks/whole-day.sh --seed 8101      # then 8102 and 8103

The first run with lines also had `--audit` as its first argument.

## The runs

Nothing else ran in the machine, but its host had other tenants. *Host wait* is how long the machine's cores, added together, waited for the host's
during the whole run. A run took 240 to 282 s and used 5,700 to 6,600 s of CPU.

| seed | version | median wait, ms | rush wait, ms | missed bids | time to results, ms | CPU per bid, µs | verdict | host wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8101 | 3.0.0 | 130 | 3,090 | 13,201 | 21,568 | 2,775 | every promise held | 312 |
| 8101 | lines | 95 | 810 | 0 | 14,461 | 2,528 | every promise held | 125 |
| 8102 | 3.0.0 | 58 | 402 | 0 | 13,042 | 2,429 | every promise held | 1 |
| 8102 | lines | 56 | 505 | 0 | 13,226 | 2,428 | every promise held | 1 |
| 8103 | 3.0.0 | 101 | 2,771 | 8,509 | 23,355 | 2,694 | every promise held | 356 |
| 8103 | lines | 71 | 447 | 0 | 11,431 | 2,420 | every promise held | 157 |

The audit of the day with lines and seed 8101, from the start of the log, printed `PASSED`.

## What they show

| figure | 3.0.0, median (range) | lines, median (range) | the median with lines is |
| --- | --- | --- | --- |
| median wait, ms | 101 (58 to 130) | 71 (56 to 95) | within 3.0.0's range |
| rush wait, ms | 2,771 (402 to 3,090) | 505 (447 to 810) | within 3.0.0's range |
| missed bids | 8,509 (0 to 13,201) | 0 (0 in each) | within 3.0.0's range |
| time to results, ms | 21,568 (13,042 to 23,355) | 13,226 (11,431 to 14,461) | within 3.0.0's range |
| CPU per bid, µs | 2,694 (2,429 to 2,775) | 2,428 (2,420 to 2,528) | 1 µs below 3.0.0's range, and the ranges overlap |

Every median is better with lines, but **that is no evidence of a gain**. The two bad runs of 3.0.0 are the two in which the host kept the cores
waiting longest, more than twice as long as in their partners. The host is the likely cause, though no run tested that.

The pair with seed 8102 is the only one that had a quiet host. There, CPU per bid is the same, the median wait is 2 ms shorter with lines, results come
184 ms later, and the rush wait is 103 ms longer. Each of those differences is smaller than the spread of either version's runs. The rush wait is the one to watch,
since no run with lines reached the 402 ms of that run of 3.0.0.

## What they leave out

The standard day has no changes of a bid and no reads around a bid. So these runs do not time the work for which lines exist, nor the reads that a trader
makes before and after it sends. The workload's `--amend`, `--reading-programs` and `--reading-commands` add those. Memory was not compared.
