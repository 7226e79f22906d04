# After a handover the desk showed old funds with no warning

A lead from an independent model tester, confirmed by reading.

**How it showed.** A desk that still had the old cluster file showed its last balances as present ones. `gavel account show` warned of that.

**Cause.** The desk never asked for the successor.

**Fix.** It asks with each reading of the funds, and the page says to start it with the new cluster file.

**Cost.** One more small read from 2q - n validators with each of those readings.

**Test.** `BidsAcrossHandoverTest.aDeskOnTheOldClusterKnowsThatItsFundsAreOld` on a real handover, and the last case of `meant.test.ts` for the page.
