# Refilling a settled auction beside an open one ran out of memory

**Found by** an independent model tester under load.

**How it showed.** Monday and Tuesday each took 80% of the limit. A validator whose disk was replaced on Tuesday died, with the same heap as its peers.

**Cause.** `Reopening` held the whole of Monday, and nothing counted it.

**Fix.** Unless the heap is nearly free, it opens one owner's lanes at a time, and the opening counts as stored after the last. Putting the refill off
would have been simpler, but some auction is always open, so the validator would never have become ready.

**Cost.** Each owner takes a round of its own, of about a second more.

**Test.** `SmallHeapTest.besideAnOpenAuctionItRefillsASettledOneAnOwnerAtATime`.
