# A stopped book locked the funds, and each repeat locked more

**Found by** an independent model tester of load.

**How it showed.** After a book of 20,000 rows was killed halfway, the right book failed every time. In the end more was held than the account had, with no bid standing.

**Cause, fix and cost.** They are those of [the interrupted book](bidder-interrupted-book-blocks-next.md). Each failed repeat was one more uncommitted book.

**Tests.** `StoppedBooksTest`, and `BookTest.anAbandonedSetHoldsNothingUnlessItsCommitComesAfterAll`.

The tester's script waited for the stopped rows to hold funds. That step now waits until another folder sees them.
