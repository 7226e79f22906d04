# A command whose read was late took a void bid for a live one

**Found by** the oracle, in memory, with `all,crowded`.

**How it showed.** After a revocation, `bid place` with slow answers called its bid a repeat, and failed. After a suspension and a postponement, `bid replace` with a failed read placed its amount in the new listing.

**Cause.** Each planned by its folder. A request is given again once a read shows that its entries do not count, but a repeat seals none. The replacement's entry does count, and nothing in the new listing makes it lapse.

**Fix.** A repeat of a void bid is given again too. The replacement is **not fixed**, and no fix has been tried.

**Tests.** `FalseAnswersTest.aBidThatASlowReadShowsToBeVoidIsNoRepeat`. `WrongBidTest.aChangeWithNoReadDoesNotBringBackAVoidBid` is expected to fail.
