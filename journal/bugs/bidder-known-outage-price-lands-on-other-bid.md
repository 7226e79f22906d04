# Outage price lands on other bid

**Found by** an independent model tester of the trader's commands.

**How it showed.** A new price from an outage, for a bid with no reference, can land on another bid that a book put on the lot.

**Cause.** Any book's sole bid on the lot is taken for the one that was changed.

**Fix.** Every bid has [its own mark](../stored-instructions.md), and a change follows only that. The guess is deleted.

**Cost.** A change lapses, with a note, if a book that never saw its bid has set the lot's only one and neither has a reference.

**Tests.** `WrongBidTest.aPriceFromAnOutageDoesNotLandOnAnotherBid`.
