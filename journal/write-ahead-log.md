# A write-ahead log of our own

## The problem

The core can recover from any prefix of its writes, and from nothing else. RocksDB does not sync its old log when it switches to
a new one. Cutting the old log to its synced size, as a power cut may, left keys 0 to 149 and 158. The check for such holes read
the first record of RocksDB's oldest log by hand, and missed this one. `track_and_verify_wals` mended that case, but its new
record type then blinded the check to a deleted log.

Ticks also put one sync on the path of every receipt, 63 to 200 times a second, with up to 20 MB a second passing through.

## Options

| option | a prefix? | the sync |
| --- | --- | --- |
| RocksDB's log with `track_and_verify_wals` | after a crash. A `MANIFEST` that lost its end still needs a check of ours | appends |
| RocksDB's log, every write synced, and a chain of keys to show holes (not built) | after a crash. Damage makes a hole, which is found, and the whole store is then set aside | appends |
| either, with recycled files (6156864 has the recycling alone) | the same | appends after each start until files come round, then overwrites |
| **one ring file, with RocksDB's log off** | always: a record can only be found from the one before it | overwrites, from the second lap on and across starts. The first lap grows by 1 MiB at a time |

`StoreBenchmark` stores 21 batches and waits for one sync. Each cell has three runs, taken in turn on one shared virtual disk at
load averages of 16 to 49 on 32 cores. CPU is the whole process's, with the compiler and RocksDB's flushes.

| 100 syncs and 20 MB a second, for 20 s | median wait, ms | 99%, ms | CPU a sync, ms | bytes written |
| --- | --- | --- | --- | --- |
| 1.2.0 | 1.71, 1.59, 2.99 | 8.3, 2.8, 13.6 | 1.60, 1.53, 1.86 | 818 MB |
| recycled files | 1.41, 2.96, 1.84 | 6.0, 8.5, 9.4 | 1.50, 1.49, 1.72 | 819 MB |
| the ring | 1.39, 1.62, 1.74 | 4.8, 9.9, 6.1 | 1.59, 1.56, 1.90 | 940 MB |

| 200 syncs and 0.2 MB a second, for 8 s | median wait, ms | 99%, ms | CPU a sync, ms | bytes written |
| --- | --- | --- | --- | --- |
| 1.2.0 | 0.95, 2.58, 1.80 | 1.7, 14.7, 19.5 | 0.78, 1.11, 1.03 | 21 MB |
| recycled files | 0.96, 2.43, 1.50 | 2.3, 20.8, 33.9 | 0.76, 1.08, 0.91 | 21 MB |
| the ring | 0.87, 2.35, 1.39 | 2.3, 17.5, 17.6 | 0.80, 1.09, 0.98 | 31 MB |

[around-the-tick.md](around-the-tick.md) says how the first lap and the page cache were later taken off the sync.

The ring's median was below 1.2.0's in five pairs of six, but the machine's load moves these figures more than the design does.
An earlier set, taken while another program filled the disk, is left out. The roofline is a bare write and `fdatasync`. Taking
turns call by call, so that both saw the same load, 200 KB took 1.47 ms appended and 1.05 ms overwritten, and 4 KB took 1.57 and
1.01. So about half a millisecond is all there was to gain on this disk. I expected the CPU to fall too, and it did not. The
ring's extra bytes are the zeros of its first lap, and the padding of each record to a block.

## Why the ring

Speed does not separate it from recycled files. The guarantee does:

- It has no hole to detect, so no damage to the log costs the whole store. It even replaces tables that a cut `MANIFEST` lost.
- A reused file ends in old bytes, and a lying peer chooses many of those, since they are its batches. RocksDB tells old records
  from new by a CRC and a file number, both of which can be guessed, so by my reading a forged record at the right offset would
  be replayed as a write. I did not try it. The ring's records carry a secret salt.

The price is about 250 lines, 128 MiB of disk for each store, and a new store version: 1.2.0 would open the tables and ignore the ring.

## Noticing a loss

A log that has lost its synced end looks like one that a crash tore. Telling them apart for certain takes a second sync. Instead
the count of synced records goes to a mapped file after each sync, which takes no system call. It can only be too low, so a power
cut raises no false alarm. Safety does not rest on it, because every start assumes that the disk may be old.

A hole that is already in a store of version 1 was not found when it was converted. [It now is](bugs/holes-in-old-stores.md).

## What was checked

`PrefixTest` fails if the salt is left constant, or if the ring takes unflushed writes for flushed. A cluster of four that 1.2.0 had
run came up with its results and its open bid. I then killed all four and cut one's ring: that one alone logged the loss, and
the auction settled with its bid.
