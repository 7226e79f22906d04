# Delayed book undoes withdrawal

**Found by** an independent model tester who checked a record of requests.

**How it showed.** A book or a file that is held up can bring back a bid whose later withdrawal by reference was confirmed.

**Cause.** The delayed rows choose their lines without a read, and the withdrawal ends only the line that it saw.

**Not fixed,** and no fix has been tried. Marked as expected to fail: `WrongBidTest.aDelayedBookDoesNotUndoALaterWithdrawal`, `WrongBidTest.aDelayedFileDoesNotUndoALaterWithdrawal`.
