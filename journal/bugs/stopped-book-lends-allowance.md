# Two ways past an allowance, by a book (one open)

**Found by** an independent model tester with a checker of recorded requests. Neither way lets an account send more than twice its allowance, which changes may do anyway.

**A bid on the line of a stopped book** was taken past the allowance, and won. `Book` took it for a change of the book's row, though a book with no commit has used no allowance.
Now only another set's member can change such a row. A withdrawal of it keeps its room. The test is `CommitsTest.aBidOnTheLineOfABookThatStoppedIsNoChange`.
`BookTest.aWithdrawalThatWaitsForItsCommitLeavesNoBidToChange` had pinned the wrong kind, and now checks it before and after the commit. The fix costs one lookup for a change.

**A book with larger deposits** replaced as many bids past the allowance, from one `bid set`. A validator that has not yet counted the members takes them to add no deposit.
`CommitsTest.norIfItsCommitIsAheadOfItsMembers` shows that, and is expected to fail. It is a form of [an older issue](account-passes-its-limit.md).
The commit could be `busy` until its members are counted. But then a book that only lowers prices would wait for every stalled lane that has a member, and could miss the close. That is worse, so it was not built.
The tester's script failed on 3b12999e and passed three times of three afterwards. Nothing was aimed at it, so that may be the race's timing.

The tester also saw a book that added a bid past the allowance exit with 3, without naming the allowance. `Committing` left out the objection, and has named it since 182fb0c6.
