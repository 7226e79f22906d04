# A change that hears late of a postponement revives a withdrawn bid

**Found by** [the oracle](../oracle.md), in memory.

**How it showed.** A program that had missed a postponement began a change, and its machine slept. Another machine withdrew the bid. Both were confirmed, and the change stood.

**Cause.** The folder alone refused the change, so the command waited for its read. It then planned again in the listing that this read had shown to be cancelled, where the withdrawal is not.

**Fix.** After that wait, the command starts again if the auction has a new listing.

**Test.** `OrderOfInstructionsTest.aChangeThatHearsLateOfAPostponementRevivesNoBid`.
