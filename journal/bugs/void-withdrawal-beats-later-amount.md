# A new amount was lost behind a void withdrawal

**Found by** an independent model tester of [an earlier fix](stored-change-misses-bid-placed-anew.md).

**How it showed.** A folder that had missed a revocation withdrew `r` in an outage, and then replaced it with 50. The withdrawal ended the bid that another machine had placed anew, and the list exited with 0.

**Cause.** Only withdrawals followed a bid to its new key, and a list spoke of a lost amount only while that bid stood.

**Fix.** An amount follows its reference too, if it was given in the same listing and its date is sure. It takes the place of the folder's own withdrawal, as it does without a revocation.
Any other amount fails the folder's lists until the trader places or withdraws the bid.

**A wrong turn.** The first version passed in memory and failed the tester's script. The new key could not read the old entry, so its copy was sealed write-only, and other machines saw no amount. The test now lists from the other machine.

**Cost.** None found.

**Tests.** `VoidedChangesTest.aNewAmountAfterAWithdrawalIsNotLost`, and the last two there.
