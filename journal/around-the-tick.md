# The disk, threads and arithmetic around a tick

## The problem

A receipt takes three and a half ticks, and a tick is one network delay (10.5 ms) plus all that a validator adds. On 21 separate
4-core machines a tick took 23 ms. Its sync took 2.2 ms at the median and 8.5 at the 90th percentile, and profiles from there
showed the rest. The figures below are from one shared 32-core machine at load averages of 80 to 170, so variants ran in turn
or side by side, and differences under a fifth mean little.

## The sync

The roofline is a bare write and sync. These are medians of 190 calls, with the four ways taking turns call by call.

| | 16 KB, ms | 200 KB, ms | CPU at 200 KB, µs |
| --- | --- | --- | --- |
| appending, as on the ring's first lap | 1.49 | 1.87 | 487 |
| overwriting | 1.15 | 1.48 | 314 |
| **overwriting with `O_DIRECT`, then `fdatasync`** | 0.79 | 1.32 | 259 |
| the same with `O_DSYNC` | 0.90 | 1.19 | 242 |

Filling new pages of the page cache on the first lap was a fifth of the store thread's time. A validator now grows the
ring during its warm-up, and writes it directly. `O_DSYNC` was no better, and would not cover earlier unsynced records. Two more
things left the sync's path: the core hears of it before RocksDB applies the batch (a seventh of the store thread's time), and
bulk goes to the disk in steps of 128 KiB without waiting for a tick.

Together, in `StoreBenchmark` at 60 syncs and 10 MB a second, the median wait went from 3.23, 3.42 and 4.87 ms to 2.81, 2.84 and
2.86. That is twice the roofline, on a JVM that has only just started. The 90th percentile stayed near 6 ms: a bare sync's was
over 4 on this disk.

## Threads

A tick that was ready to leave waited for the rest of the core's event, which counts acks and answers clients, and the news of
its sync waited behind every other event. Now that news goes first and the tick is flushed as it is sent. Two threads share its
20 writes, which cost about 1.4 ms together in the rush, so the fourteenth should leave 0.5 ms sooner. None of these three was
timed by itself.

I also built sending from the store's thread, which saves a crossing (the store's half is `DiskStore.onSync` in 1852533). It
needs the message before the sync. Signing during the sync and proposing after it gain more, so it was removed.

I guessed that the kernel let share work finish its slice before a tick's threads could run. A model of three threads passing a
13.2 ms cycle among four busy ones at niceness 10 says no: the median cycle was 13.5 ms as it is, 13.6 with slices of 0.1 ms, 13.5
with 1 ms, and 13.6 with the busy ones in `SCHED_IDLE`.

## Signatures

`ColdSignatureBenchmark` empties the caches between batches, as a validator's other work does. The keys' tables are 1.7 MB, and
on the separate machines loading their entries was 13% of the core thread. Microseconds for a batch, medians of four runs:

| signatures | hot (the roofline) | cold | cold, entries fetched ahead | cold, folded |
| --- | --- | --- | --- | --- |
| 1 | 47 | 186 | **162** | 187 |
| 4 | 74 | 183 | 222 | 248 |
| 14 | 143 | 353 | 357 | **274** |
| 42 | 333 | 420 | | |

Batches are now folded from 9 signatures on, where it was 17. Fetching ahead shows a gain only for lone signatures, and that is
near the noise; I kept it because those are the commonest batch. Signing 42 acks takes 0.2 ms hot and 0.33 cold, and is unchanged.

## Encoding

I expected the method handles to be slow until C2 had them. They are, for the first few hundred calls: a list of votes decodes in
19 µs after 100 calls, 3.6 after 2,000 and 1.8 after 20,000. In the profiles `Wire` was
4% of the core thread and records' `hashCode` under 1%, and the largest part was growing the buffer. Each thread now keeps its
buffer, and a certificate of 14 lists encodes in 6 µs instead of 12.

## HTTP

The API's threads on the separate machines, by the innermost layer of each sample:

| kernel | TLS | Netty's HTTP/2 | Netty's channels | Vert.x | Gavel's routes | encoding |
| --- | --- | --- | --- | --- | --- | --- |
| 31% | 16% | 15% | 15% | 14% | 5% | 3% |

With a connection for each account, every bid is its own read, write and wake. Taking bids straight from Netty's frames could
save at most Vert.x's 14%, about 30 µs of 220, for a second HTTP stack with its own limits. Encoding each certificate once could
save under 3%. Neither was built. The Java client later left HTTP for [frames](frames.md).

An idle connection that has made one request holds 9.0 KB of heap and 6.7 KB outside it (`IdleConnectionsBenchmark`, from 3,000
to 15,000 connections), so 15,000 take about 235 MB. It is spread over Netty's and Vert.x's objects, and the largest part, the
header tables, is an eighth of the heap's share.
