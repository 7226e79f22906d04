# Figures of 4.0.0

[Performance](../docs/performance.md) has the present ones, and the method. These days had 0.2% of late bids, on 21 four-core machines with AVX-512.

## The standard day

Each figure is **one run**, with 4.0.0 at commit 92c5e772. Every promise held. The [roofline](../docs/performance.md#the-roofline) is an estimate of the best that these machines allow.

| calm day | 3.0.0 | 4.0.0 | target | roofline |
| --- | --- | --- | --- | --- |
| rush wait, ms | 271 | 244 | half of 3.0.0's | 110 |
| missed bids | 0 | 0 | 0 | 0 |
| median wait, ms | 88 | 98 | at most 20 longer | 62 |
| time to results, s | 1.55 | 1.49 | 1 | 0.5 |
| CPU per bid, µs | 1,608 | 1,115 | 650 | 350 |
| a validator's peak memory with the default heap, GB | 3.6 | 4.3 | | |

| 7 go silent 3 s before the close | 3.0.0 | 4.0.0 | target | roofline |
| --- | --- | --- | --- | --- |
| rush wait, ms | 430 | 507 | 300 | 250 |
| missed, of the bids due 400 ms before the close | 0 | 0 | 0 | 0 |
| time to results, s | 5.5 | 4.1 | 1.5 | 0.5 |

A bid costs about 30% less processor time than on 3.0.0. The other differences are within the spread between runs. **Only the missed bids and the median meet their targets.**
The median was also meant to be shorter in the last 10 s, and it is not.

With 7 gone, every receipt waits for the slowest of the other 14. One starved machine has then made the rush wait 1.2 s.

## Heavier days

Each of these ran once, on machines of the same kind. Both kept every promise, and both **missed bids**.

| day | rush wait, ms | missed | results, s | CPU per bid, µs |
| --- | --- | --- | --- | --- |
| a tenth of the accounts read their bids before and after sending (`--reading-programs 10`) | 775 | 162 | 2.3 | 1,442 |
| 6 million bids on shared connections (`--scale 4`, with `-Xmx3200m`, at c5ee2cc4) | 6,205 | 24,645 | 14.1 | 643 |

The first made 165,000 reads, with a median wait of about 50 ms. In the second the validators' cores were full from about 130,000 bids a second, and the day ends at 212,000.

## On one machine

These figures are from the code of 4.0.0 while it was being written. They show what a part costs, and do not compare with those above.

### Restarts at the close

Validators were killed 150 ms after the close and started at once, with cold JVMs. Except in the last row, they and the load shared six AMD EPYC cores, where each should have four.
Every run is listed. In the small days the time goes to starting and compiling, so it grows as each validator's part of the cores shrinks.

| validators, and those killed | bids | cores for each | results, s |
| --- | --- | --- | --- |
| 7, 4 | 3,000 | 0.86 | 9 |
| 11, 7 | 3,000 | 0.55 | 16 |
| 21, 13 | 3,000 | 0.29 | 52, and none within 60 |
| 3, 3 | 3,490,000 | 2 | 36, 37 and 44: 7 to start, 7 to 10 to read the store, and 20 to 28 from the quorum's return |
| 5, 5 | 6,000,000 | 4, on another machine | 30: 6.4 to the close entry, 13.7 to file the bids, and 9.9 to open them |

The small days are `./gavel workload day --scale 0.002 --seconds 20`, with `kill` and `start` rows in `faults.csv`, and `./gavel rehearse day --own-connections`. The last is `--scale 4 --steady --seconds 130 --faults kill_all_after`. The one before sent plain bids through the Java client. Its slowest run had the least time between the last bid and the close, about 80 s.

### The tally

`gavel.protocol.tally.TallyTiming`, in the protocol module's test classes, works out a day of 1.5 million entries, and gives one thread's processor time in ms.
These are the ranges of three fresh JVMs on 4 cores of an AMD EPYC with SHA instructions, which had a load average of about 45 from other work.
[The journal](lines.md#grouping-lines-in-the-tally) has harder days.

| step | when | `FIRST_BIDS` | `CHANGES`, where half are changes |
| --- | --- | --- | --- |
| file each slot, rank it and put it on its line | during bidding, on one worker | 1,855 to 2,318 | 2,874 to 4,618 |
| judge the lines and funds | beside the opening, on one | 82 to 123 | 185 to 246 |
| look up names and group the rows | beside the opening, on one | 24 to 33 | 26 to 40 |
| sort each lot and hash its pages | beside the opening, on all | 322 to 587 | 640 to 1,901 |

On a day of megawatts these steps follow the opening, on all processors. The ranges are of six rounds in two JVMs, on a machine as busy.

| step | 1.5 million bids | 6 million (`-Dscale=4`) |
| --- | --- | --- |
| both passes of the clearing, and filling and hashing the rows | 435 to 1,286 | 1,828 to 2,431 |
| a credit limit that about half of 40,000 accounts exceed (`CREDIT_LIMIT`, three rounds) | | 1,400 to 2,700 |

SHA-256 alone would take 90 ms for the pages. The rows take 145 MiB on disk. Each validator logs the
time of [each step after the close](the-close.md#the-steps-that-a-process-logs).
