# Withdrawal ends late book's other bid

**Found by** the oracle, in memory.

**How it showed.** A withdrawal by reference can end another bid, which a late book has put on that bid's line.

**Cause.** A withdrawal ends its line, whatever bid is there.

**Not fixed,** and no fix has been tried. Marked as expected to fail: `WrongBidTest.aWithdrawalDoesNotEndAnotherBidOfALateBook`.
