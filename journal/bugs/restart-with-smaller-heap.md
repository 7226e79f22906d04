# A validator that was started with a smaller heap read all that it had stored

**Found by** the model that fixed [small-heap-dies.md](small-heap-dies.md), by reading.

**How it showed.** A validator that had held open auctions with a large heap, and was started with a small one, ran out of memory at each start.

**Cause.** The limit was kept only when fetching. `Replica.load` read every stored batch.

**Fix.** It reads batches until the limit and its slack are used up. Past that it reads only each lane's tip and the batches just above it, since those tell the lane's size
and are the record of its votes in flight. It is then `short of memory`, like a small heap that has stopped fetching. The rest stays on disk, where peers can fetch it.

**Cost.** If room comes free before the auction ends, it fetches from its peers what is already on its own disk.

**Test.** `SmallHeapTest.startedWithASmallerHeapItReadsOnlyWhatFitsAndCountsAsDown`. It fails with the fix taken out.
