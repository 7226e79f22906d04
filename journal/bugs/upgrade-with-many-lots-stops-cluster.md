# An upgrade with many lots open stopped a cluster with small heaps

**Found by** an independent model tester of the fixes to the core, on real processes. No release had it.

**How it showed.** 4.0.0 listed 135,000 lots with heaps of 256 MB. After the upgrade no validator became ready, and `bid withdraw` exited with 3.

**Cause.** [The fix for lots with long fields](labelled-lots-fill-small-heap.md) counted every lot as five entries, also those that 4.0.0 had taken as two.

**Fix.** The lots of an auction with the rules of 4.0.0 count as two. A new listing is still judged at five.

**Test.** `SmallHeapTest.thoseThatAnEarlierReleaseTookCountAsTheyDidThen`.
