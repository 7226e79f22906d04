# `bid again --except` ends a bid that a book had moved

Found by an independent model tester of marks and stored instructions.

**How it shows.** A second book moves `base` to line 2. After a postponement and `bid again --except base`, the bid is listed as withdrawn, and `bid again` exits with 0 without it.

**Cause.** `Carrying.finish` copies the end of line 1 as a withdrawal with the bid's mark. That has the book's revision and no tag, and so overrides the row.

**Fix.** A copy leaves out a mark that a bid on another line has.

**Test.** `MisreadMarksTest.aBidThatABookMovedCanBeLeftWaiting`.
