# Outage price lands on other bid

**Found by** an independent model tester of the trader's commands.

**How it showed.** A new price from an outage, for a bid with no reference, can land on another bid that a book put on the lot.

**Cause.** Any book's sole bid on the lot is taken for the one that was changed.

**Not fixed,** and no fix has been tried. Marked as expected to fail: `WrongBidTest.aPriceFromAnOutageDoesNotLandOnAnotherBid`.
