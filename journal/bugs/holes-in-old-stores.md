# A hole in a store of version 1 outlived the upgrade

**Found by** the model that wrote the write-ahead log, as a suspicion, and shown by another on real processes.

**How it showed.** I ran a cluster of 1.2.0, took one record at a time out of one validator's RocksDB log, and started 3.0.0 on it, for 15 records of different kinds.
With a settled auction's batch, opening, result or rows gone, the process was ready and never got them back. With a block gone, it stopped at every start, "because of a bug".
Holes in the open auction and in the latest blocks healed.

**Cause.** The marks that an auction or the log is whole are written last, and were believed. Under version 1 a power cut could keep a mark and lose a write before it.

**Fix.** The log's mark has a new name, so the log is looked through once more. `HoleSearch` reads each settled auction that has lanes of version 1, once and in the background.
If a batch, an opening, a page or a part of the index is missing, it deletes that mark, and the usual refill follows.

**An option that lost.** Setting such a store aside as damaged is simpler. But all validators upgrade together, so one mistake in the check would have emptied every store at once.

**The first fix was incomplete,** as an independent model tester showed by deleting single keys.

| lost alone | what happened | now |
| --- | --- | --- |
| a listing | `/listing` never had it | the look through the log counts its block as missing, and an open auction's comes from the ledger |
| a checkpoint's page | exports that begin there failed, and every start failed if it was the base | the checkpoint is computed again. A start with a torn base replays from the first block |
| a seal | nothing | unchanged. It is read only while its auction is unsettled. A process then seals by its clock, by the cut or by its own report at a peer, as after an old disk, and peers repeat their reports until the cut |

Reading the code showed four more. The process was ready while it searched, so the next disk could be replaced too soon. `archive` took an auction that had not been searched, and `unarchive` brought a hole back unseen.
The search took its range from the ledger at the start, which a lost block cuts short. And it missed the rows of an auction that settles after the upgrade.

**Cost.** One reading of those auctions after the upgrade, during which the process votes but is not ready. A store of 2.0.0 may once have been of version 1, so it replays each
unarchived auction's blocks to find out. `unarchive` does the same for its auction.

**Power cuts on the present store** were tried too, and showed no bug. A preloaded library noted what each write replaced and when it was synced. After killing all four validators under load,
a script lost or tore the unsynced sectors, cut the files' lengths, undid unsynced changes of folders and lowered `writes.synced`. Many cuts came at a close or during a start.
After 60 such cuts of a process, each of 8,677 entries with a receipt was where it belonged, and no store was called damaged. With the log's syncs ignored as a control, the stores reported the loss and the cluster stuck.
It is a model of a disk that honours syncs, and not a real one.

**Test.** `OldHolesTest`.
