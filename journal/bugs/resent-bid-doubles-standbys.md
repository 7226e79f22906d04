# A returning copy resent an old bid beside the standby's later one

**Found by** an independent model tester of the desk.

**How it showed.** A bid of 1,900 was stored and got no receipt, and its machine went down. The standby saw no bid, and placed 500 on that lot. The first machine's desk later sent the 1,900, which won.

**Cause.** A bid was checked against other copies' bids only when it was stored.

**Fix.** A comparison that finds another copy's bid holds back this folder's bids on that lot that have no receipt. Resending waits for the comparison, and a repeated command waits a second at most.
A bid that is held back can no longer be replaced, since the replacement was then sent with no consent. That was a model engineer's lead.

**Wrong turns.** At first a receipt released only its own entry, so a lower price for a bid that had arrived stayed held for good. A second tester found that.

**What stays.** A validator that holds the first bid can still deliver it. Nothing names it in the standby, so nothing there can withdraw it. Without an answer to the comparison it is sent too, since it is more likely the only one.

**Cost.** A bid that is sent again waits one round trip longer.

**Test.** `ReturningCopyTest.aBidWithNoReceiptIsNotResentBesideTheStandbysLaterOne` and `ReturningCopyTest.butOneThatDidArriveCanBeLowered`.
