# A row was said to wait behind a bid that its own file placed

**Found by** [the oracle](../oracle.md), in memory.

**How it showed.** After a postponement a file had a bid's old amount and its new one. The new one was placed. The old row said that the new one "waits", and Java showed the new bid twice.

**Cause.** Each row was planned alone.

**Fix.** Such a row is left out only if no other row places that bid. Otherwise it is passed over as usual. It costs nothing.

**Test.** `FalseAnswersTest.aRowIsNotSaidToWaitBehindABidThatItsFilePlaces`.
