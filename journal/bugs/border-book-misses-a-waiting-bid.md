# A border's book did not end its own folder's earlier bid that is held up

**Found by** an independent model tester of the clients.

**How it showed.** `bid send` waited for its file from a pipe, and a later `bid set --border` in the same folder went first. The earlier bid of 1,900 was then placed beside the book.
A whole book stopped it, and the manual excepts only a bid from another machine. In 6.0.0 a bid that waited at the desk through an outage did the same. A book now takes its turn behind that one.

**Cause.** `Booking` left no word on a line that it had not seen, so an earlier bid that the book had passed met nothing later.

**Fix.** A border's book sweeps its lots, so the earlier command stops.

**Test.** `OverlapsInOneFolderTest.aBordersBookEndsItsFoldersEarlierBidThatStillWaited`
