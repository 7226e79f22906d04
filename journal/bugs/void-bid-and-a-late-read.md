# A command whose read was late took a void bid for a live one

**Found by** the oracle, in memory, with `all,crowded`.

**How it showed.** After a revocation, `bid place` with slow answers called its bid a repeat, and failed. After a suspension and a postponement, `bid replace` with a failed read placed its amount in the new listing.

**Cause.** Each planned by its folder. A request is given again once a read shows that its entries do not count, but a repeat seals none. The replacement's cause was not traced.

**Fix.** A repeat of a void bid is given again too. The replacement no longer showed on a later build, which had other changes.

**Tests.** `FalseAnswersTest.aBidThatASlowReadShowsToBeVoidIsNoRepeat`. `WrongBidTest.aChangeWithNoReadDoesNotBringBackAVoidBid` has the replacement.
