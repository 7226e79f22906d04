# A confirmed withdrawal misses a bid that has no mark

Found by an independent model tester of marks and stored instructions.

**How it shows.** A bid of 100 waits after a postponement, and a TypeScript program bids 120 on its line. `bid withdraw` with the slot or the reference exits with 0, and every folder lists the 120 as withdrawn. It wins, and is charged. The same happens with no postponement if the 100 was stored and never sent.

**Cause.** `View` lets a bid with no mark take one from a word that is not in the cut. The tally does not, so there the withdrawal by mark meets another bid and leaves it.

**Fix.** In `LotHistory`, a bid takes a mark only from an entry that is known to be in the cut. And the withdrawal of a bid that was sealed with no mark ends its line.

**Test.** `MisreadMarksTest.aProgramsBidOverOneThatWaitsCanBeWithdrawn` and `aProgramsBidOverAnUnsentOneCanBeWithdrawn`.
