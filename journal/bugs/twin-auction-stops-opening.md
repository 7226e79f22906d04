# A second auction with the same close kept small heaps from opening the first

**Found by** an independent model tester, who was asked to break the fix in [listing-stops-opening.md](listing-stops-opening.md).

**How it showed.** Four validators with 300 MiB were full of later listings, and two lacked today's batches. An empty auction closed with today's. There was no result until a later listing was cancelled.

**Cause.** A process said that it took part if it held any cut, and the empty one served. Each of the two then counted the other, saw a quorum without itself, and did not fetch.
A liar that says that it takes part could do the same to one honest validator.

**Fix.** A process says so only if it holds the auction that has its close entry. And 15 s after the close, an auction that is not unlocked needs every process that can hold its batches.

**Cost.** In a slow opening, a small heap that is full of lots may fetch more than it safely holds, though nobody needed it.

**Tests.** `SmallHeapTest.norDoesTheCutOfAnotherAuctionThatClosesWithIt` and `norDoesALiarThatSaysItHelpsToOpenIt`. Both passed without the fix at first, since their few batches came in the moment between the close and the cut.
They now keep those back until the cuts are logged, and each fails without its half of the fix.
