# Full heaps and many days, on real processes

These runs used `gavel validator run` with `-Dgavel.cold=true`, and a program on the Java client that seals runs of 250 entries **without key links**. The large days had two validators, both needed, with the default heap of 2,800 MiB.
Twenty-one such heaps were not tried, and these days were not audited. Times are those that the first validator logs at the settlement.

## One account

An account with one euro and an allowance of 2,500,000 placed that many marked bids on one lot, two of them with one mark. It withdrew each, and then other lines until it was refused: about 6,020,000 entries.
On 3b12999e [a validator ran out of memory](bugs/one-account-fills-heap-at-the-close.md) at the close. These are three runs each, in turn, on a 32-core AMD EPYC machine. Each validator had four cores, and the only other work was the day of eight auctions below.

| seconds after the close | 4.0.0, whose marks end no bids | 6db52f1e, with the fix |
| --- | --- | --- |
| rows | 2.5; 8.1; 4.3 | 24.3; 22.3; 22.5 |
| result | 17.9; 19.7; 18.9 | 28.2; 26.6; 25.2 |
| full collections | 0 | 0 |

So the heap holds, and the time is barely kept. `Scopes.apply` runs on one thread, at 2 to 4 µs for each entry that it judges. By that rate, an account that also sent its 2,500,000 changes would pass 30 s, and so would two such accounts.
Neither was run. On cores that other work had filled, at a load of 170 to 240, the same day settled after 99 s. [The judging has since been shortened](bugs/one-accounts-marks-delay-the-result.md).

## A full shard in eight auctions

This is one run of 3b12999e, on eight cores that other work shared. Eight auctions of 2,000 lots closed together, and 40,000 accounts each sent 28 marked bids to each.

| step | outcome |
| --- | --- |
| bids | 8,435,478 had receipts, and the rest `no_room` |
| a withdrawal of every line that was sent | 8,667,193 had receipts, which is all in seven auctions. In the eighth, where 524,522 lines had no bid, 292,807 were refused with the answer for such a line |
| live heap | 2,174 MiB, with no full collection but the one that measured it |
| kill and restart | ready after 87 s |
| the close | all eight settled. The first result came after 15 s and the last after 141 s, of which a process computed for 143 s in all |
| a new disk | ready after 242 s, with 8.8 GB |

## Eight auctions that close together

The same day with no withdrawals ran beside the one account's, again with four cores for each validator. The load had 150 s, and so filled only five or six of the auctions.

| | 4.0.0 | 6db52f1e |
| --- | --- | --- |
| bids, millions | 4.1; 4.7; 4.3 | 4.3; 4.6; 4.5 |
| first result, s | 20.4; 25.3; 28.2 | 20.1; 18.7; 18.3 |
| last result, s | 41.9; 48.8; 49.2 | 45.4; 45.3; 44.7 |

That breaks promise 7, and is [a known issue](bugs/unlinked-bids-outlast-the-deadline.md).

## Many small days

Three validators had heaps of 400 MB. Each day 2,000 accounts bid once on 200 lots. After each settlement a reader asked every validator for one account's entries and five lots' shares, and read 20 lots' rows.
Nothing was archived. The first validator was measured with `jcmd` (`GC.class_histogram`, `VM.native_memory`) and `/proc`. The build had the fix above.

| day | 30 | 60 | 120 | 180 | 240 | 300 | 360 | 420 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| live heap, MB | 61 | 69 | 65 | 63 | 65 | 68 | 66 | 65 |
| all that the JVM has committed, MiB | 424 | 441 | 432 | 418 | 436 | 445 | 433 | 436 |
| resident anonymous memory, MiB | 461 | 490 | 494 | 484 | 491 | 520 | 514 | 517 |
| open files | 144 | 148 | 151 | 151 | 161 | 164 | 178 | 178 |

The heap, the JVM's own memory, threads and sockets are level. Resident memory is level from day 60 to 240, and again from day 300, after a step of 25 MiB that was not traced.
Open files are not level: the store keeps each blob file open, and gains one every 13 such days. That ends under 512, which this run did not reach.
A store that was flushed 3,000 times, and then read whole, had 3,000 blob files and kept 502 open. `OpenFilesTest` shows the same with 600. So nothing was changed.
