# A bid that stood exited with 1, and blamed a machine that did not exist

Found by an independent model tester of the trader's commands.

**How it showed.** A bid on a line that had been withdrawn, and then passed by a book, was said to override another machine's withdrawal.

**Cause.** The plan is not shown a sweep above a withdrawn line. The verdict was, and took it for news.

**Fix.** Sweeps above a line that the plan saw as withdrawn are no news. The tester's own history stopped showing it once books lost their single withdrawals,
so the test withdraws by hand. It cost nothing.

**Test.** `FalseAnswersTest.aFoldersOwnBookIsNotBlamedOnAnotherMachine`.
