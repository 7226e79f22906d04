# After a late book, a change acted on another bid with the same name

**Found by** an independent model tester of tied changes, before the release.

**How it showed.** A late book moved `a` to line 2 and put `b` on line 1. Later, with no fault, one file re-priced both. A confirmed withdrawal of `a` then ended `b`, and `a` was charged, on 4 of 8 lots.

**Cause.** A tied change names its bid by a header's line and revision. The moved bid's changes keep line 1 in their headers, and one command's entries have one revision. So both bids had one name, and their slots decided which it meant.

**Test.** `AfterALateBookTest.twoBidsThatOneFileHasChangedStayApart`.
