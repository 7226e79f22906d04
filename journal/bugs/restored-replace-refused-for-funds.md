# A restored folder could not lower a price while all funds were in use

**Found by** an independent model tester of the command line and the client.

**How it showed.** `bid replace` was refused for lack of funds, again at each repeat, and the higher price was paid.

**Cause.** The old copy used a revision that the other had used. Validators wanted a second deposit for it, and the refused entry sorted last, so each
repeat sent the same bytes.

**Fix.** Any entry with the same revision is a rival (`Family.rivals`), whatever came of either, and a change with a rival is sealed again. Validators
also judge a change by what it adds to the deposit now.

**Test.** `OldCopyTest.aPriceIsLoweredThoughAllFundsAreInUse`.
