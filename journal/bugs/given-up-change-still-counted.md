# A change that had been given up still passed for the trader's last word

**Found by** an independent model tester of the trader's tools, and in part left open by the fix for [older pending changes](older-pending-change-beats-withdrawal.md).

**How it showed.** One copy of a folder held two unsent changes to a bid, and a standby then changed it. Back on the first copy:

- `bid list` called a withdrawn bid `replaced`, and the unsent changes held their deposit;
- `bid again` carried the unsent price over a postponement;
- a replacement brought the withdrawn bid back beside the standby's new one;
- the desk showed the changes as pending though it never sent them, and left the same price out of a file as a repeat.

**Cause.** The second unsent change had the highest revision, and everything that reads a bid's state goes by revisions.

**Fix.** [Revisions now follow the clock](held-change-overrides-later.md), so as a rule the standby's is the highest. Where it is not, the first copy repeats the standby's
withdrawal above its own change, which also stops a validator that holds that change. A change that was given up is not pending, and asking for it again seals a new one.
A postponement leaves out and names a bid whose unconfirmed change may be older than another copy's.

**Cost.** One more entry. After another copy's later replacement, the change that was given up stays `unconfirmed` until the bid is changed there, since a validator may hold it.

**Test.** `ReturningCopyTest.theBidIsThenListedAsWithdrawn`, `ReturningCopyTest.aChangeThatWasGivenUpIsNotShownAsPendingAndCanBeAskedForAgain` and
`CarryOverTest.anUnsentChangeIsNotCarriedOverAnotherCopysLaterOne`.
