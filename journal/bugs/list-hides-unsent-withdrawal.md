# List hides unsent withdrawal

**Found by** the oracle, in memory.

**How it showed.** While a lot shows no bid, the list hides an unsent withdrawal of it. An earlier bid that then arrives stands until the withdrawal is sent again.

**Cause.** Not traced. The list seems to show a pending withdrawal only beside the bid that it would end.

**Not fixed,** and no fix has been tried. Marked as expected to fail: `WrongBidTest.aListDoesNotHideAnUnsentWithdrawalThatALateBidNeeds`.
