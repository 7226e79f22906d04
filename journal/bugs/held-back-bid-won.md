# A bid that counted was said not to have been sent

**Found by** an independent model tester of the desk.

**How it showed.** A bid arrived and its answer was lost. A standby bid on the same lot. While lookups failed, a repeat said "stored and were not sent" with exit code 1.
The bid won, and the desk still showed it as held back.

**Cause.** One kind of hold served for bids that had never left and for bids that are not sent again. Only a receipt ended it.

**Fix.** The store tells them apart by whether the hold was written with the bid. The second kind "may still count", with exit code 3. A row in the result ends a hold too.

**Test.** `ReturningCopyTest.oneThatMayHaveArrivedIsNotSaidToBeUnsent`.
