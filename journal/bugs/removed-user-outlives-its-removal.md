# A removed user read the book, and had its own committed

**Found by** an independent model tester of the desk.

**How it showed.** A user sent the head of a preview, was removed, and later sent the body. The answer had prices that were set after the removal. And a direct book that met an outage was committed after its user's removal.

**Cause.** Rights were looked up when a call's head came, and once more before its entries were stored.

**Fix.** They are looked up again when the body has come, in `Answer.send`, which every reply passes, and before a book's commit, through `Caller.commits`. A reply that is withheld is 410, since 401 would say that nothing was done. That costs a user two more reads of a small file for each call.
A single bid that is stored counts as sent and is still resent: a validator may hold it, so stopping would only leave it in doubt.

**Test.** `FirmTest.aCallThatBeganBeforeItsUserWasRemovedIsToldNothing` and `FirmTest.aRemovedUsersBookIsNotCommitted`.
