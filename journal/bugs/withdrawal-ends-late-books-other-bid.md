# Withdrawal ends late book's other bid

**Found by** the oracle, in memory.

**How it showed.** A withdrawal by reference can end another bid, which a late book has put on that bid's line.

**Cause.** A withdrawal ends its line, whatever bid is there.

**Fix.** It is sealed as a [withdrawal by mark](../stored-instructions.md), which ends no other bid.

**Tests.** `WrongBidTest.aWithdrawalDoesNotEndAnotherBidOfALateBook`.
