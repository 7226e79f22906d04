# What lines cost on the standard day

## The question

[Numbered lines](lines.md) were made to end wrong answers, but they also give the validators and the tally a table of lines to keep.
Does the standard day of 1.5 million bids pay for that?

Three runs of each version show no cost. They also cannot exclude a small one, because the machine was disturbed in four of the six.
The reads around a bid are another matter: [all three days with 4,000 reading traders broke a promise](#reads-changes-and-faults).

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

## Reads, changes and faults

Six more standard days on 21 validators timed that work. **All three days on which a tenth of the traders read around their bids broke the promise `progress`.**
The three days without readers kept every promise. These are one or two runs of each workload, and none was repeated or left out.

Days 1, 3 and 5 ran on 4a7fab29, and the others on 6ff0dce1, which only adds this file. The machine was of the same kind, and again ran the load too.
A tenth is 4,000 traders, who read their entries from a quorum before and after a bid. A *program* keeps its connections, and a *command* opens new ones for each pair of reads.

    ./gavel --version            # builds
    ulimit -n "$(ulimit -Hn)"    # 20,000 on this machine
    bash benchmarks/whole-day.sh --audit --faults kill_spare_late --amend 5 --seed 8201   # day 1
    bash benchmarks/whole-day.sh --reading-programs 10 --seed 8201                        # day 2
    bash benchmarks/whole-day.sh --seed 8202                                              # day 3
    bash benchmarks/whole-day.sh --reading-commands 10 --seed 8202                        # day 4
    bash benchmarks/whole-day.sh --faults kill_spare_late --seed 8203                     # day 5
    bash benchmarks/whole-day.sh --reading-programs 10 --seed 8203                        # day 6

| day | workload | median wait, ms | rush wait, ms | missed bids | time to results, ms | CPU per bid, µs | verdict | host wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | seven killed, 5% changes | 84 | 638 | 0 | 17,581 | 2,598 | every promise held | 150 |
| 2 | reading programs | 339 | 12,411 | 46,283 | 38,819 | 3,022 | **`progress` broken 4,722 times** | 20 |
| 3 | standard | 73 | 2,630 | 5,801 | 20,778 | 2,673 | every promise held | 15 |
| 4 | reading commands | 1,885 | 24,216 | 43,252 | 16,643 | 2,495 | **`progress` broken 4,571 times** | 4 |
| 5 | seven killed | 59 | 856 | 0 | 14,814 | 2,453 | every promise held | 2 |
| 6 | reading programs | 251 | 9,863 | 67,318 | 29,517 | 2,836 | **`progress` broken 11,250 times** | 4 |

The audit of day 1, from the start of the log, printed `PASSED`. No other day was audited.

The breaches are good bids that were passed over for later ones, but for 22 on day 2, where neither the cluster nor any validator had served every result within 30 s.
No other promise was broken. On day 4, 3,224 bids got their receipt only from the result, and on the other days none did.

| day | reads | count | with no quorum | median wait, ms | rush wait, ms |
| --- | --- | --- | --- | --- | --- |
| 2 | before a bid | 41,848 | 2,843 (7%) | 1,299 | 5,042 |
| 2 | after a bid | 41,848 | 3,561 (9%) | 1,295 | 5,038 |
| 4 | before a bid | 35,283 | 32,418 (92%) | 940 | 5,054 |
| 4 | after a bid | 35,283 | 23,877 (68%) | 1,405 | 5,038 |
| 6 | before a bid | 47,813 | 1,311 (3%) | 675 | 5,050 |
| 6 | after a bid | 47,813 | 1,753 (4%) | 676 | 5,050 |

A read gives up after 5 s, so the reads' rush waits show only that limit.

### What the reads cost

With readers, the rush wait was 10 to 24 s and 43,000 to 67,000 bids were missed. Without them, it was 0.6 to 2.6 s and at most 5,801 were missed.
The host does not explain that, since it kept the cores waiting for at most 20 s on the days with readers.

Only days 3 and 4 differ in the reads alone. There, reading commands made the median wait 26 times as long and the rush wait 9 times, and most reads got no quorum.
CPU per bid was lower on day 4, so that figure does not show their cost. With reading programs it was 6% and 13% above day 3's, on other seeds.
A trader's real wait is longer than these tables' wait for a bid, because the rehearsal sends a bid on time and a trader first waits for the read.

The cause was [traced later](bugs/reads-cost-bids.md). The load shares the validators' 32 cores, so these runs cannot tell the cost of answering reads from the cost of making them.
Day 4 may also have run out of files: 4,000 commands can ask for 84,000 connections, and a process could open 20,000 files. Nothing checked whether it did.

Day 3 also weakens the comparison with 3.0.0 above. It is a standard day with lines that missed 5,801 bids on a fairly quiet host,
so bad days are not peculiar to 3.0.0, and a long host wait is not needed for one.
