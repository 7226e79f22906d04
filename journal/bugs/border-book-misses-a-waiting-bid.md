# A border's book does not end the same desk's earlier bid that still waits

**Found by** an independent model tester of the desk.

**How it showed.** In an outage a bid of 1,900 waited at the desk with a ticket. Three seconds later a program set that border's book without it. Both were confirmed, and the bid stood beside the book.
A whole book stops it, and the manual excepts only a bid from another machine.

**Cause.** A call with no ticket does not wait for those with one. `Booking` leaves no word on a line that it has not seen, so the earlier bid meets nothing that is later.

**Test.** `OverlapsInOneFolderTest.aBordersBookEndsItsFoldersEarlierBidThatStillWaited`, which is expected to fail.
