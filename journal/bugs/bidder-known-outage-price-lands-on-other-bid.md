# Outage price lands on other bid

**Found by** an independent model tester of the trader's commands.

**How it showed.** A new price from an outage, for a bid with no reference, can land on another bid that a book put on the lot.

**Cause.** Any book's sole bid on the lot is taken for the one that was changed.

**Fix.** Every bid has [its own mark](../stored-instructions.md), and a change that names a slot follows only that.

**Wrong guess.** The first fix also stopped a change that names only the lot from following to a book's only bid there, and two test cases were changed to suit. With a read it would find that bid, so it is no guess.
A second model's reading of the changed tests caught this, and both the rule and the cases are back.

**Tests.** `WrongBidTest.aPriceFromAnOutageDoesNotLandOnAnotherBid`.
