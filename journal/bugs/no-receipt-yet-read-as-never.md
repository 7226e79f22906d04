# An old change was resent because the later one had no receipt yet

**Found by** a model engineer, in a test that failed now and then.

**How it showed.** A returning copy found the standby's withdrawal, was told `pending` when it asked for the receipt, and sent its older replacement over it.
By reading, a change that 2.0.0 had left unconfirmed was sent with no comparison at all.

**Cause.** Only a receipt's stamp counted as proof that the other change was later, and no receipt counted as proof that it was not. Earlier releases stored no time with a change.

**Fix.** Another copy's change with no receipt leaves the question open, unless its revision dates it earlier, and the stored change waits. One with no time is taken to be older than any that is found after it.

**Cost.** If the other change never gets a receipt, the stored one waits until the trader gives it again.

**Test.** `ReturningCopyTest.anOldChangeAlsoWaitsForTheOtherCopysReceipt` and `ReturningCopyTest.soDoesOneThatAnEarlierReleaseStored`.
