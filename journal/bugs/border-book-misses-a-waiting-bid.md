# A border's book does not end its own folder's earlier bid that is held up

**Found by** an independent model tester of the clients.

**How it showed.** `bid send` waited for its file from a pipe, and a later `bid set --border` in the same folder went first. The earlier bid of 1,900 was then placed beside the book.
A whole book stops it, and the manual excepts only a bid from another machine. In 6.0.0 a bid that waited at the desk through an outage did the same. A book now takes its turn behind that one.

**Cause.** `Booking` leaves no word on a line that it has not seen, so an earlier bid that the book has passed meets nothing later.

**Test.** `OverlapsInOneFolderTest.aBordersBookEndsItsFoldersEarlierBidThatStillWaited`, which is expected to fail.
