# A withdrawal by slot in an outage missed a bid that a book had moved

A known issue.

**How it showed.** Another machine's book put a reference on another line. A folder that had not read that withdrew the bid by its slot, as the desk's dialog does, and the book's price stood.

**Cause.** Only a withdrawal that was named by the reference followed it, though a replacement by slot did.

**Fix.** A withdrawal by slot follows its bid's reference too, if no other bid on the lot has that. It costs nothing. A row that gives a line still keeps to that line.

**Test.** `WrongBidTest.aWithdrawalBySlotFromAnOutageFollowsItsBid`.
