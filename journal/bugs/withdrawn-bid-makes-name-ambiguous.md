# Withdrawn bid makes name ambiguous

**Found by** the oracle, in memory.

**How it showed.** After a withdrawal with no read, a change that names the lot can be refused for "2 bids", though the list shows one.

**Cause.** A line counted as a bid until its withdrawal had a date, so that the withdrawal could be repeated.

**Fix.** `Finder` takes such a line only if no bid that may stand fits the name.

**Tests.** `WrongBidTest.aWithdrawalThatIsNotYetDatedMakesNoNameAmbiguous`.
