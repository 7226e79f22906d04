# The repeat of a confirmed withdrawal exited with 1

**Found by** [the oracle](../oracle.md), in memory.

**How it showed.** `b` was withdrawn, and a new bid took its line. `bid withdraw b` then said that nothing was withdrawn, and exited with 1. With the line empty it exits with 0.

**Cause.** Before marks, nothing could be sent for such a bid, so its row was passed over. Now a withdrawal by mark is sent and confirmed, but the row kept its verdict.

**Fix.** The row is judged by that withdrawal. It still fails if a bid with no reference has directly replaced the named one, and in an auction from before the upgrade, where nothing stops that bid on another line.

**A first try** was dropped, because three tests pinned the 1. They are [replaced](../changed-tests.md#a-repeated-withdrawal).

**Cost.** The answer no longer mentions the bid that has the line.

**Test.** `WrongBidTest.aWithdrawalIsStillConfirmedOnceAnotherBidHasItsLine`.
