# A restored folder refused a bid for one that had been withdrawn

**Found by** an independent model tester of the trader's library.

**How it showed.** From a backup made before a withdrawal, `bid place` said that the withdrawn bid stood, and that no funds were free, even with `--force`.

**Cause.** The checks threw before the comparison began. The folder's deposits in other auctions were never compared at all.

**Fix.** When the checks of a bid, of a raised deposit or of their previews fail, `Dispatch.checked` compares this auction and each unsettled one
in which the folder holds deposits, and checks again. Without a quorum's answer a command exits with 3.

**Wrong turns.** None.

**Cost.** Any mistake that those checks find, a misspelt lot too, is reported only after those comparisons and a second question for the balance.
A running desk or program that has had a whole comparison waits a second for the next, and then goes by what it knows.

**Test.** `ReturningCopyTest.aWithdrawnBidIsInNoNewBidsWay` and `norDoesItHoldFundsInAnotherAuction`.
