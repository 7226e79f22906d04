# A folder's own correction is blamed on another machine

**Found by** an independent model tester of the trader's commands.

**How it showed.** In an outage a bid was placed and corrected at one desk. The first call answered that another machine's instruction overrode it.

**Cause.** `Verdicts` said that of any word without a date.

**Fix.** It asks whose the line's last word is.

**Test.** `OrderTest.aFoldersOwnLaterWordIsNotBlamedOnAnotherMachine`.
