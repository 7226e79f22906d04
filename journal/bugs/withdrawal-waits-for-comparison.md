# A stored withdrawal was never resent while no quorum could be compared with

**Found by** an independent model tester of the desk. The fix for [older pending changes](older-pending-change-beats-withdrawal.md) had caused it.

**How it showed.** A desk's link came back to two validators of four. A withdrawal that it had stored was never sent, though one validator is enough for a receipt, and the bid was charged.

**Cause.** Every stored change waited for a whole comparison, in case another copy had made a later one.

**Fix.** Without one, a withdrawal is sent, since it never costs money. So is a replacement whose revision is no higher than [its time gives it](held-change-overrides-later.md), since any later change outranks it.
What the validators that did answer have shown still counts.

**Cost.** A replacement that closely followed another, and so has a higher revision, still waits.

**Test.** `ReturningCopyTest.butAWithdrawalOrASingleReplacementDoesNot`.
