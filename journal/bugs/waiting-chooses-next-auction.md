# Waiting for results chose the next day's auction

**Found by** an independent model tester of the clients.

**How it showed.** Just after a settlement, `auction results --wait` with no `--auction` waited for the next open auction, and printed its results.

**Cause.** `AuctionOption.awaited` takes a closed auction only until it has ended.

**Fix.** If the last close is nearer than the next, the command asks for `--auction`. Choosing the nearer one would only have given the wrong day to whoever does mean the next.

**Cost.** Waiting from more than half a day ahead needs the name.

**Test.** `UnmeantBidsTest.waitingForResultsJustAfterASettlementDoesNotChooseTheNextDay`.
