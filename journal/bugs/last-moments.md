# A bid that is sent in the last moments is missed (open)

**Found by** every rehearsal. On a calm day it is the last 150 ms, and more if validators vanish or strangers take their time.

**Why it has no fix.** A bid counts only if a quorum has stored it before the close, which takes a trip to its validator and another to the voters. To count a bid that only its own validator had by then, the voters would have to take that
validator's word for when it came. They see the same if it lies, and took the bid after the close. Gavel promises to refuse that one, so they must refuse both.

| remedy | why not |
| --- | --- |
| vote for a little longer | That is a later close for whoever knows a lying validator. The simulator has it as the planted bug "a vote after the seal", which breaks `revealed-was-certified-in-time` |
| the client sends to all validators | It saves one trip of the two, and every validator would check every bid at the peak. A bid that is sent later still is missed as before |
| the client sends a copy sooner | [Counted on a rehearsal's record](../last-receipts.md): it could have saved about one missed bid in eight |
| one leader orders all bids | [Built](../lanes-or-log.md). The last safe moment was still 110 to 240 ms before the close, and no bid got in after the leader died |

Such a bid has no receipt and does not count, so its trader is told the truth.

With only 14 validators up, one fast clock ends bidding for all. That validator could go on only on its peers' word for the time, and it cannot tell its own fast clock from their slow or false ones. Nothing was built for this.

**Tests.** `LastMomentsTest.aValidatorVotesForABidThatReachedItBeforeTheClose` and `aValidatorStillVotesWhileOnlyItsOwnClockHasReachedTheClose` are expected to fail.
