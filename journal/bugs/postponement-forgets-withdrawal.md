# After a postponement the day's file brought back a withdrawn bid

**Found by** an independent model tester of the command line and the client.

**How it showed.** `bid again` left the bid out, and the same file then placed it.

**Cause.** Rows were matched against the new listing's store alone.

**Fix.** They are matched against the cancelled listings too. A replaced row is refused while its lot has no bid in the new listing, since passing
over it would leave nothing.

**Cost.** The first placement in each process reads the list of auctions, beside the balance.

**Test.** `CarryOverTest.theDaysFileBringsBackNothingThatWasTakenBack`.
