# Unread withdrawal misses its bid

**Found by** the oracle, in memory.

**How it showed.** A withdrawal that is given with no read can miss an earlier bid that its folder never saw, and the list may not say so.

**Cause.** Not traced. It happens if the folder has never read, if a stored bid has taken the line, or if the bid had ended once before.

**Not fixed,** and no fix has been tried. Marked as expected to fail: `WrongBidTest.aLotsWithdrawalWithNoReadEndsABidThatItsFolderNeverSaw`, `WrongBidTest.aWithdrawalWithNoReadEndsANewBidWithItsReference`, `WrongBidTest.aWithdrawalFromAnOutageEndsAnEarlierStoredBidWithItsReference`.
