# Two ways past an allowance, by a book

**Found by** an independent model tester with a checker of recorded requests. Neither way lets an account send more than twice its allowance, which changes may do anyway.

**A bid on the line of a stopped book** was taken past the allowance, and won. `Book` took it for a change of the book's row, though a book with no commit has used no allowance.
Now only another set's member can change such a row. A withdrawal of it keeps its room. The test is `CommitsTest.aBidOnTheLineOfABookThatStoppedIsNoChange`.
`BookTest.aWithdrawalThatWaitsForItsCommitLeavesNoBidToChange` had pinned the wrong kind, and now checks it before and after the commit. The fix costs one lookup for a change.

**A book with larger deposits** replaced as many bids past the allowance, from one `bid set`. A validator that has not yet counted the members takes them to add no deposit.
Now such a commit is `busy` until its members are counted, if the account is past its allowance. `CommitsTest.norIfItsCommitIsAheadOfItsMembers` failed before.
The tester's script shows the race only now and then. It had failed on 3b12999e, then passed three times with no fix, and passes with this one.

That has a cost. Past the allowance, a book that only lowers prices waits too: a moment as a rule, and up to about 2 s if a lane with one of its rows has just stopped, by the timers. In the last seconds it can so miss the close.
A book of one row does not wait, since its commit looks like that of an empty book, which must never wait. That is a form of [an older issue](account-passes-its-limit.md).

The tester also saw a book that added a bid past the allowance exit with 3, without naming the allowance. `Committing` left out the objection, and has named it since 182fb0c6.
