# A tied change ended a bid that was known to be another

**Found by** an independent model tester of tied changes, before the release.

**How it showed.** While a book that moves `a` to line 2 was on its way, a trader placed `c` there and withdrew `a`. Both were confirmed, and `c` was ended.
And a withdrawn step with no reference took with it a named one, which the book had re-priced and moved to its line.

**Cause.** The rule read the marks of a book's rows and of tied changes, and of no other bid.

**Open.** If a book both re-prices and moves steps with no references, a change goes by its line. It then ends another step, and the withdrawn one is charged at its new price.

**Tests.** `AfterALateBookTest`.
