# A standby that has read once cannot withdraw from a large book

Found by an independent model tester of the clients. It is not fixed.

**How it shows.** A standby folder runs `bid list`, and the main machine then sets a book of 25,000 rows. On the standby, a withdrawal by reference exits with 3 ten times in a row, and says that too few validators have answered.
The cluster is healthy, and a folder that has never read withdraws the bid in 5 s.

**Cause.** In a folder that has been read, `Command` waits 1 s for a change's read, and 2 s more if the folder lacks the bid. The process then ends, and what the read had fetched is lost, so the next try starts again.

**Test.** `WarmStandbyTest.itWithdrawsABidThatItHasYetToRead`, which is expected to fail.
