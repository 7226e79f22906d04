# A mark shows that a new bid has the price of a stopped book

Found by an independent model tester of marks and stored instructions.

**How it shows.** A book is killed in an outage before its commit, and the trader sends a file. Before the close, the headers at one validator name the four lots of twelve whose price is unchanged.

**Cause.** `Placing.newMark` gives a new bid the mark of an uncommitted row just if their amounts are equal.

**Fix.** A request that would place such a row stops whole, so the two still cannot both stand.

**Cost.** The trader must set the book again.

**Test.** `UnnamedStepsTest.aNewBidDoesNotShowThatItHasAStoppedBooksPrice`.
