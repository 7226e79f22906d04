# The end of an unsent bid hid the bid that it was to replace

**Found by** the oracle, in memory, with denser faults. Marks had brought it in.

**How it showed.** A bid of 90 stood on line 1. Another, with a reference, was stored for that line in an outage, and then withdrawn by the reference. The list showed nothing, and the 90 stood.
A line's stored withdrawal was likewise never sent once another bid's withdrawal lay above it, and a book's row there no longer put the list in doubt.

**Cause.** A line was taken to be settled by its highest word with a receipt. An end by mark settles it only if the bid below has that mark.

**Fix.** `LineView.settles` says so, and a word that lies only under such ends is still sent. A withdrawal that has read all this ends the line itself.

**Tests.** `WrongBidTest.theEndOfAnUnsentBidHidesNoBidThatItWasToReplace`, `aWithdrawalOfAnotherBidHidesNoBookThatMayYetCount` and `aLinesWithdrawalIsSentThoughAnotherBidsLiesAboveIt`.
