# A restored folder said that there was no such bid, and it won

**Found by** an independent model tester of the command line and the client.

**How it showed.** `bid withdraw` and `bid replace` exited with 2 for a bid that only the other copy had placed.

**Cause.** Names were looked up in the folder before the comparison began.

**Fix.** `BidFinder` compares before it says so, and exits with 3 without a quorum. A name that the folder knows still waits for nobody.

**Test.** `OldCopyTest.noSuchBidIsSaidOnlyAfterAQuorumHasBeenAsked`, and `TradersLifeTest`.
