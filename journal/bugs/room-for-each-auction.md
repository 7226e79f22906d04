# One account with one cent took two thirds of a shard, through later auctions

**Found by** an independent model tester under load.

**How it showed.** With eight auctions listed, it sent bids with no deposit to each. Half of an honest day then found no room.

**Cause.** The auctions share one limit, but each had a `Room` that gave away its twelfth, its quarter and the own parts afresh.

**Fix.** Each room counts what has been taken in all of them, and gives its part back when its auction leaves memory. So does the shared room for changes.
An account keeps a 64th of its own part for each auction, so that its bids for next week cannot keep it out of today's altogether.

**Cost.** Large traders' bids for later days now come out of the same quarter as today's.

**Tests.** `RoomTest.anAccountGetsItsRoomBackWhenItsAuctionEnds` and the case after it. The one with eight auctions went when the rule for room changed, and [the script](../old-bug-scripts.md) still passes.
