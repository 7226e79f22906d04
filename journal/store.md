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

## Real disks, after 1.2.0 was measured

I followed the manual on local processes, with 4 and 7 validators and with 5 in 2 shards, from throwaway scripts. After each
auction they held every receipt against the revealed rows, worked out the winners, and exported and audited it.

Failed writes lost nothing. I filled a tmpfs or lowered the file size limit, during bidding and 1 to 130 KB into the close, on
one validator and on all. Each stopped, named the cause, and came back on its own store. A filler file bites only if under
16 MB was free at the start, because RocksDB reserves its log's room ahead. Kills during `archive` and `unarchive` lost nothing
either, and an empty or old disk joined whether some or all peers had archived.

What broke, at 4acb65f, was mostly where two faults met:

| case | what happened | now |
| --- | --- | --- |
| `archive` after a refill was killed | it wrote 441 bytes over the whole 2.2 MB file of the lost disk, and exited with 0 | refused |
| `unarchive` there, or on a damaged store | it said "is in the store" and wrote nothing | refused |
| one bit changed in a zip entry's name | the value went back under the wrong key, since a CRC covers only the content | names are compared with the zip's directory |
| a refill killed between an opening and its rows, and then the peers archived | never ready: only a missing opening made it ask about archives | missing rows do too |
| 20 bytes cut from the `MANIFEST` | RocksDB dropped a table and replayed later writes, and the core crashed on the hole | a gap in the writes' numbers is damage |
| a compaction just after a start | the check for lost blob files saw one go, and called a sound store damaged: 2 of 366 starts of a store that overwrites a lot | deletions wait for the check |
| `archive` without room to compact | its unfinished blob file stayed for good, and two tries filled the disk | deleted at the next opening |
| a full archive disk, an unwritable temporary folder, a lock file that cannot be made | no file named, a stack trace, "another process has it open" | each names its cause |

The gap check must never fire after a power cut, for the reason above. It believes only a log record with a right checksum, and it
fired in none of those 366 starts or of 369 more with the fixes, which followed kills, full disks, torn logs and noise in logs.
It looks only before the oldest log file, so it would miss the loss of a middle one of three. A [log of our own](write-ahead-log.md) has since replaced it.

79e2e59 has the fixes. A process that leaves an auction to its peers' archives keeps what it had already copied of it, and `archive` passes over that.

## The JSON formats

| format | file | holds |
| --- | --- | --- |
| `gavel-member` | `NAME.member.json` | one organisation's name, public keys and endpoints |
| `gavel-order` | | a draft of one of the exchange's orders, with its signatures so far |
| `gavel-roster` | | the members, quorum, shard count, epoch, edition of the rules, predecessor and the exchange's key |
| `gavel-cluster` | `cluster.json` | the roster, the shared public key, a fingerprint over all but the addresses, and the shards of the last placement that was accepted |
| `gavel-placement` | | shards, their addresses and pins that the exchange [has drawn up](../docs/exchange.md#shards-and-pins) |
| `gavel-validator` | `validator-N.json` | one process's paths and shard |
| `gavel-key` | | secret: an account's or the exchange's signing key |
| `gavel-account` | `account.json` | the name of a trader's account. [Its folder](../docs/storage.md#an-accounts-folder) also has keys, outboxes and caches |
| `gavel-receipt`, `gavel-row-proof` | | one bid's receipt, or the proof of its row in place of a lost one, for an [auditor](../docs/auditor.md#my-bid-was-lost) |
| `gavel-pass`, `gavel-export` | `export.json` for the latter | an auditor's pass, and the head of [an export](../docs/auditor.md#the-export-format) |
| `gavel-audit-chain` | | an auditor's record of [the audits that passed](../docs/auditor.md#the-chain) |
| `gavel-identity` | `keys/identity.json` | secret: the Ed25519 signing key, and the P-256 TLS key with its certificate |
| `gavel-share` | `keys/share-EPOCH-ID.json` | secret: a key share, with its cluster file and the ceremony's transcript |
| `gavel-ceremony` | `keys/ceremony-ID.json` | secret: an unfinished ceremony. It is deleted at the end. An aborted one's stays, so that a repeat says nothing new |
| `gavel-encrypted` | that of the file it holds | [one of those secret files](../docs/administrator.md#encrypted-keys) under AES-256-GCM, keyed by Argon2id (64 MiB, 3 passes) |
| `gavel-key-backup` | | the identity and shares, encrypted in the same way |

## Details of the store

Every key but `owner` is a table's name followed by its parts, in the wire encoding. The write-ahead log is overwritten in a ring, which makes a commit one write and one `fdatasync` of blocks that already exist.
A start replays it up to the first record that is missing or damaged. Commits with 128 KiB of batches or more go to segments.

`unarchive` checks every entry's CRC before it writes any, and the next start undoes one that was interrupted.
The rows of an auction with a divisible lot stay in the store, since they name the winners. A new disk gets those from its peers. Where the store lacks them, `archive` copies them in from the files in its folder.
