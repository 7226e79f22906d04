# Withdrawn bid makes name ambiguous

**Found by** the oracle, in memory.

**How it showed.** After a withdrawal with no read, a change that names the lot can be refused for "2 bids", though the list shows one.

**Cause.** Not traced. The withdrawn line seems to count until its withdrawal is sent again with a date.

**Not fixed,** and no fix has been tried. Marked as expected to fail: `WrongBidTest.aWithdrawalThatIsNotYetDatedMakesNoNameAmbiguous`.
