# A tied change ended a bid that was known to be another

**Found by** an independent model tester of tied changes, before the release.

**How it showed.** While a book that moves `a` to line 2 was on its way, a trader placed `c` there and withdrew `a`. Both were confirmed, and `c` was ended.
And a withdrawn step with no reference took with it a named one, which the book had re-priced and moved to its line.

**Cause.** The rule read the marks of a book's rows and of tied changes, and of no other bid.

**Fix.** [The rule](../../docs/results.md#tied-changes) reads every bid's mark. A change leaves a line to a later bid with another reference, and spares a row whose reference was on another line.

**Cost.** No memory: validators keep half of each mark in bits that were free. Vectors hold TypeScript to both, and once did for 4,000 drawn lots.

**Open.** If a book both re-prices and moves steps with no references, a change goes by its line. It then ends another step, and the withdrawn one is charged at its new price. A change also ends a later bid with no reference on its row's line, which it cannot tell from that row at a new price.

**Tests.** `AfterALateBookTest`.
