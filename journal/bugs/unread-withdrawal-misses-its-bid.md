# Unread withdrawal misses its bid

**Found by** the oracle, in memory.

**How it showed.** A withdrawal that is given with no read can miss an earlier bid that its folder never saw, and the list may not say so.

**Cause.** There were three. A word with no estimate of its date was never due for one. A withdrawal whose line a stored bid had taken was passed over. And a conditional withdrawal lapsed if its bid had ended once before.

**Fix.** A withdrawal [names its bid's mark](../stored-instructions.md), is always sealed, and never lapses. A word with no estimate gets what date the first read can give it.

**Tests.** `WrongBidTest.aLotsWithdrawalWithNoReadEndsABidThatItsFolderNeverSaw`, `WrongBidTest.aWithdrawalWithNoReadEndsANewBidWithItsReference`, `WrongBidTest.aWithdrawalFromAnOutageEndsAnEarlierStoredBidWithItsReference`.
