# Another listing could take a postponed auction's place

**Found by** an independent model tester of the operator's tools, by reading.

**How it showed.** Between `postpone`'s two orders, another listing became the eighth unsettled auction. The postponed one then stayed cancelled.
And a process that had jumped over the cancellation to a snapshot kept no room for it, so it passed on a listing that its peers would have refused.

**Cause.** Validators [kept the lots' room](postponement-without-room.md), but not the place. They learnt of a postponement only from a block that they applied.

**Fix.** The place is kept with the room. A process also looks at the blocks that it fills in after a jump.

**Cost.** Until it has filled that block in, and so is ready, such a process still keeps nothing. If a plain `cancel` gave the room up just after the jump, it can keep it until the new close.

**A wrong guess.** The first test of the jump passed on the old code. A snapshot is the one from before the last settled auction, so two auctions must settle between the orders.

**Tests.** `SmallHeapTest.norItsPlaceAmongTheUnsettledAuctions` and the case after it.
