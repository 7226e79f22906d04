# After a late book, a change acted on another bid with the same name

**Found by** an independent model tester of tied changes, before the release.

**How it showed.** A late book moved `a` to line 2 and put `b` on line 1. Later, with no fault, one file re-priced both. A confirmed withdrawal of `a` then ended `b`, and `a` was charged, on 4 of 8 lots.

**Cause.** A tied change names its bid by a header's line and revision. The moved bid's changes keep line 1 in their headers, and one command's entries have one revision. So both bids had one name, and their slots decided which it meant.

**Fix.** On a lot where a book has overtaken a change, a folder raises an entry's revision until no other that it knows has that line and revision.
Two machines that change the two bids within one millisecond can still give them one name.

**Cost.** On such a lot, each write reads the lot's entries once more.

**Test.** `AfterALateBookTest.twoBidsThatOneFileHasChangedStayApart`.
