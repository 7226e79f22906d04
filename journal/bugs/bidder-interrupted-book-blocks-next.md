# An interrupted book kept the next from being set

**Found by** an independent model tester of bidding. A tester of load [found it too](load-stopped-book-locks-funds.md).

**How it showed.** `bid set` was stopped before its commit. The account had no bid, and yet every book on other lots was refused for its deposits.

**Cause.** Validators held a member's deposit until its line was overridden. The next book's commit would have done that, but its members needed the same funds first. The client knew nothing of what was held.

**Fix.** Validators hold nothing for a set until it is committed. They judge each member, and the commit, by the set's deposits against what the key holds now. A commit that does not sweep must also fund its latest 256 members line by line.
The trader's machine keeps back enough for the largest book whose commit may still come, in `UncommittedBooks`, and names that book when it refuses. A new book ignores those of its own auction, since it ends them.

| weighed | why not |
| --- | --- |
| withdraw the stopped members before the next book | that takes room and time for each row, and can be stopped too |
| let validators hold the largest uncommitted book | they never learn that its sender gave it up, and would refuse what the client knows to fit |

**Cost.** A program that sends its own sets, and checks no funds, is stopped by validators in fewer cases. The tally judges it as before.

**Tests.** `StoppedBooksTest.aBookThatFitsIsSetHoweverMuchOfTheOneBeforeItArrived`, and `BookTest`.

**The script** lists the bids after the interruption, and required exit code 0 of that. The list now exits with 3, since the stopped book may yet count. The copy accepts 0 or 3 there, and still requires 0 bids.
So adapted, it exits with 1 on 4.0.0 and with 0 on 3b12999e, and its control with 0 on both. Each ran once.
