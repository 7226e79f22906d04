# Withdrawal follows unsent file

**Found by** the oracle, in memory.

**How it showed.** A withdrawal by reference is confirmed and the bid still stands, if an unsent file in the folder has that reference on another line.

**Cause.** The withdrawal goes to the stored line, and the row that would end the standing bid is not sent.

**Not fixed,** and no fix has been tried. Marked as expected to fail: `WrongBidTest.aWithdrawalEndsTheStandingBidThoughAStoredFileMovesIt`.
