# The store: RocksDB behind one writer

## The problem

Every vote waits for a sync. At the peak a process stores 17 MB of batches a second, and 490 MB in the day, which it never
changes. A compaction that stalls writes for a second at 10:59:59 loses bids.

## Options

`StoreBenchmark` writes the whole day at the peak rate, 420 batches a second, and waits for a sync after each. One run
each, at a load average of 120 on 32 cores, so only the last column is exact.

| | median wait | 99% | 99.9% | CPU | bytes written |
| --- | --- | --- | --- | --- | --- |
| blob files, 8 memtables of 16 MiB (chosen) | 2.9 ms | 14.8 ms | 21.5 ms | 8.0 s | 1,007 MB |
| the same without blob files | 2.6 | 12.8 | 17.9 | 7.4 | 1,756 MB |
| RocksDB's default sizes and compression | 2.1 | 14.3 | 30.7 | 8.3 | 1,215 MB |

I expected the defaults to stall, and they did not: on this disk the three cannot be told apart by their waits. Blob files
stay for the bytes. Each batch is written exactly twice, however large the store has grown, which matters on a slow disk.
The price is that deleted blobs keep their room until `gavel validator archive` compacts.

## What counts as damage

A process that sets its store aside comes back as an empty disk, and only six of those can be borne at once. So the rule
must not fire on something that happens to everyone together.

- **A bad record in the write-ahead log ends the log there.** The stricter mode, which refuses any damage before the last
  record, looks safer. But a power cut can leave holes in the unsynced tail, and one power cut can reach all 21. Keeping a
  prefix turns real damage into an old disk, which recovery handles anyway.
- **A full disk, an I/O error or a missing permission stops the process and moves nothing.** I filled a 3 MB file system
  under a running validator: it logged the cause and exited, and came back on the same data once there was room.
- **A missing blob file.** I assumed that opening the database would notice, as it does for tables. A test showed that it
  does not, and the process would have voted until someone asked for that batch. The files are now listed at each start.

## The archive

Leaving the rows' index behind and moving only the bulk would have made a missing row look like an excluded slot, so an
auction moves whole but for its listing and result, and a move back that is cut short is undone. The first version then
answered "not yet" for archived rows, and a reader waited for ever. It now says "archived", and the client asks every
validator before it believes that, since each administrator archives alone.

## A new epoch is a new cluster, beside the old

Changing the cluster in place needs the old processes running for the handover and stopped for the ceremony, on the same
ports: two outages, coordinated among 21 organisations. Side by side, it needs none, and the exchange can check that the
new cluster works before the one step that cannot be undone. The cost is a second pair of ports.

## Its share of the processor

In a profile of 21 validators the store's thread and RocksDB's flushes were 5% of a process, and the flushes alone under 1%. So
the second copy of each batch is not worth removing. About a third of the thread's time is `fdatasync`. Reusing log files might
cheapen that, but it changes what a torn tail looks like, and I did not try it. Writes that no sync follows now wait up to 40 ms
for one. I did not measure that change by itself.
