# Waiting for results chose the next day's auction

**Found by** an independent model tester of the clients.

**How it showed.** Just after a settlement, `auction results --wait` with no `--auction` waited for the next open auction, and printed its results.

**Cause.** `AuctionOption.awaited` takes a closed auction only until it has ended.

**Fix.** None yet.

**Test.** `UnmeantBidsTest.waitingForResultsJustAfterASettlementDoesNotChooseTheNextDay`, which is expected to fail.
