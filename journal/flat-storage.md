# Flat storage: 9 million entries in the same heap

## The problem

A shard held 3.6 million entries, at 630 bytes each. Four times the standard day needs 6.5 million, and room to withdraw them all needs as many again.
Each batch was written twice, a start read every entry before it voted, and the core's thread filed and hashed every bid.

Every figure here is from one run on 4 cores of a busy machine, which all the validators and the load shared. Only large differences mean anything.

A profile of 4 validators at 13,000 bids a second gave these costs for a bid at each validator.

| work | µs | now |
| --- | --- | --- |
| filing in the book | 1.9 | on a worker |
| the batch's tree | 0.95 | on a worker, from 64 entries on |
| the index of leaves | 0.45 | still on the core |
| encoding for the store | 0.45 | still on the core |
| RocksDB's memory and flushes | up to 1.4 | only a pointer, in the rush |

The first two rows were not measured again after the change. They move work and save none.

## Memory

Entries that are written past the page cache cost a disk read later, and fresh pages are slow on a virtual machine. So the heap stays their cache: a standard day
never leaves it. `HeapSpace` lets the oldest entries go, and then moves the tables' rows to mapped files. Mapping all rows from the start would put page faults on every day's ticks.

A day of 6 million bids in 400 s, on 2 validators with 2,800 MiB of heap, settled with no full collection and about 1,950 MiB of heap in use. A process had
3.2 GB resident at 5.1 million bids, which was the last reading. The run broke the promise of progress: one validator was restarted 50 s before the close, both were needed,
and the four cores never drained the backlog. It missed 89,316 bids, and results took 31 s. The quarter-hour day at its real rate has not been run.

Small shards were filled, and then every bid was withdrawn. With 738,000 entries a 256 MB heap had 216 MB live and 33 full collections. With 1,452,000 a 450 MB heap had 310 MB
and 6. That is about 130 bytes for each further entry, so a full-size shard should just fit. It was not tried.

## A start

The headers are stored again in runs of 32. With 5.2 million bids stored, a process was voting 6.7 s after it was killed, though that was before [the limit on unshared entries](room.md#what-liars-can-leave-for-the-close). The book and the other tables are not
checkpointed, and rebuilding them took until 66 s after the kill on those starved cores. That is what a restart near the close still costs.

## Writing once

A bare write and sync took these milliseconds at the median, in turns on one disk.

| bytes | overwriting | after `fallocate` | appending |
| --- | --- | --- | --- |
| 32 KiB | 0.23 | 0.33 | 0.42 |
| 256 KiB | 0.34 | 0.47 | 0.58 |

The plan was one log of segments for everything. But appending nearly doubles a small sync, and each tick also writes kilobytes of certificates that are soon
garbage, so a long quiet morning would leave gigabytes. A commit therefore goes either to the ring or to a segment, by its size. `StoreBenchmark`, with 60 syncs a second:

| MB a second | CPU for a sync, µs: ring; segment | median wait, ms: ring; segment |
| --- | --- | --- |
| 5 | 2,055; 2,083 | 1.84; 2.02 |
| 20, the standard day's peak | 2,833; 1,972 | 2.19; 2.13 |
| 80, four times that | 5,750; 1,527 | 4.43; 1.62 |

They break even near 80 KB a commit, so the threshold is 128 KiB. The slowest hundredth of the syncs was worse with segments at 5 and 20 MB a second, and better at 80.

## What failed

Filing waits for memory, so I expected that prefetching a batch's cells would cut it to a third. In five alternating pairs it went from 900-1,250 ns to 740-930 ns. That was not worth its code.
The book went to a worker under one lock instead. A worker that the kernel stops while it holds the lock delays a tick, so small jobs stay on the core, and the
worker has the highest priority. Its effect on the rush wait has not been measured.

## The steps as a heap fills

Each entry has about 290 bytes in a process's tables, and takes 400 more itself. A standard day fits the heap whole, so its close reads no disk.
On a larger day the oldest entries leave the heap, and are read from the store when someone asks for them. Once the tables alone fill two thirds of the heap,
their rows move to mapped files in the data folder. Those files have no names, so they show only in the disk's free space, and a crash leaves nothing behind.

A process counts the bytes that its tables have taken, in every open auction and in one that it refills, with its accounts, lots and batches.
If they go on growing, its caches shrink, and then the tables' new hash cells go to those files too. It takes all these steps whenever old objects really fill 85% of the heap.
If what it counts ever fills nine tenths of the heap past the first 200 MiB, it answers bids with `no_room`, and still takes withdrawals and the bids that allowances keep room for.
To answer questions about past days it keeps their indexes in a sixteenth of the heap, and gives those up when memory is short.
