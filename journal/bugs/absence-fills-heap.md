# A validator that had missed several auctions loaded them all at once

**Found by** an independent model tester of the log.

**How it showed.** Back from ten auctions of a third of its limit each, it ran out of memory within seconds.

**Cause.** Each missed listing made a run, which fetched its cut and stayed for 10 s after the settlement.

**Fix.** While the auctions in memory weigh more than the limit, the oldest settled one leaves at once, and `Refill` takes it. Batches come from the top down,
so an auction's weight is known from its first replies.

**Test.** `SmallHeapTest.afterAnAbsenceItHoldsNoMoreOfTheMissedAuctionsThanFitAndStillGetsThemAll`.
