# A bid from an outage is withdrawn once another step takes its amount

**Found by** an independent model tester of secrecy.

**How it showed.** In an outage a trader added a step at 20, and then changed line 1 from 30 to 20. Gavel withdrew the new step unasked, which also showed validators that the two were equal.

**Cause.** `Dating` took a stored bid for a repeat if any other line had ever had its words, even later.

**Fix.** The folder's own later words do not count, nor does another machine's later change of a bid.

**Test.** `WrongBidTest.aStoredBidIsNoRepeatOfAStepThatTakesItsAmountLater`, and the one after it.
