# Lots with a border filled a very small heap

**Found by** an independent model tester of the operators' fixes.

**How it showed.** With heaps of 128 MB, four listings of 28,000 lots with a `border` were all taken, and validators exited with `OutOfMemoryError`, in two runs of two. Without the border they lived.

**Cause.** A lot counted as two entries, which is 600 bytes. By class histograms of real processes, a plain one takes about 530, one with a short border 680, and one with every field at its longest 1,200.

**Fix.** Every lot counts as 1,500 bytes, which is five entries, and `HeapSpace` and `ShardLimits` share that figure. A weight for each listing was not built: an ended auction keeps only its number of lots, and a postponement goes by that.

The tester's script now passes. Three validators with 256 MB took 92,000 lots with every field at its longest, refused two more listings, restarted and settled all four auctions.

**Cost.** Small heaps take two fifths of the lots that they did: 46,000 with 128 MB, and 92,000 with 256 MB. With a full heap, each lot past 56,250 takes the room of three more entries.
A small heap that has more lots than that at its upgrade is short of memory, and takes no bids until an auction ends or it is given more.

**What is left.** A listing is decoded before its room is judged, and the largest then takes 34 MB for each copy. With 128 MB and 46,000 of the longest lots, validators ran out in two runs of two: once at the last listing that fitted, and once at the next.
Such a heap has only 64 MB for work in progress. More would take room from its bids, and was not built.

**Tests.** `SmallHeapTest.asManyLotsAsAreTakenFitWithEveryFieldAtItsLongest` failed before. `alsoInAHeapOf128Mb` is expected to fail.

**Since 6.0.0** `validator run` refuses a heap under 256 MB (`LeastHeapTest`), and the marked test checks the sum for every heap from there to 8 GB.
The practice clusters of `demo` and `rehearse` start their own processes, and may still give them less.
