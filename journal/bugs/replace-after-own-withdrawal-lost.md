# A new amount lapses for its folder's own stored withdrawal

**Found by** an independent model tester of the trader's commands.

**How it showed.** In an outage a trader withdrew a bid, and then replaced it with 50. Both were stored. Nothing stood in the end, and the list blamed another machine.

**Cause.** The planner lets a change override a withdrawal that has no receipt, and `Instruction` did not.

**Fix.** `Instruction` looks for the bid beneath the folder's own withdrawals. Another machine's still ends it.

**Test.** `WrongBidTest.aNewAmountOverridesTheFoldersOwnStoredWithdrawal`, and the two after it.

**A bug in the fix.** It first looked beneath the folder's withdrawals on every line that the reference had had, and so revived a bid that had long been withdrawn. An independent model tester of the fix found that.
It now looks only on the change's own line. `WrongBidTest.aStoredAmountRevivesNoBidBeneathAnOldWithdrawal` shows it.
