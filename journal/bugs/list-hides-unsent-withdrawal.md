# List hides unsent withdrawal

**Found by** the oracle, in memory.

**How it showed.** While a lot shows no bid, the list hides an unsent withdrawal of it. An earlier bid that then arrives stands until the withdrawal is sent again.

**Cause.** A list showed a pending withdrawal only beside the bid that it would end.

**Fix.** `Unfinished` adds a note for each unconfirmed withdrawal that no listed bid shows.

**Tests.** `WrongBidTest.aListDoesNotHideAnUnsentWithdrawalThatALateBidNeeds`.
