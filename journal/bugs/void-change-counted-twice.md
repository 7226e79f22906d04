# A funded change was refused, because its void first try was counted twice

**Found by** a model engineer, in a test of its own that failed now and then.

**How it showed.** An old copy's replacement tied with the other copy's, which had a smaller deposit. Sealing it again was refused for a lack of funds.

**Cause.** Validators hold the larger deposit of two changes with one revision. The folder took their figure for what is held, and worked out the rise from the smaller deposit.

**Fix.** The folder counts a tie as validators do.

**Cost.** None.

**Test.** `ReturningCopyTest.aDepositThatValidatorsHoldForAVoidChangeIsNotAskedForAgain`.
