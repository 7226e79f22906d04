# A running desk resent a possible double if its comparison took over a second

**Found by** a model engineer, as a lead while it mended the resending of bids. A test then showed it.

**Cause.** A bid with no receipt is held back if another copy has bid on its lot since. But a program that had compared before, and any repeated command, waited only a second to learn of that.

**Fix.** Both wait until the comparison has ended, as a stored change does.

**Cost.** If too few validators answer, a resend starts up to 8 s later.

**Test.** `ReturningCopyTest.norByAProgramThatHasComparedBeforeAndNowWaitsLonger`.
