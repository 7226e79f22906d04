# One stored change that could not be sealed again stopped all the others

**Found by** an independent model tester of the desk.

**How it showed.** A restored folder held two lower prices from an outage. The other copy had lowered the deposit of one bid. The desk finished neither, and showed no error.

**Cause.** A change was sealed again with the other copy's deposit and not its own, which made it a slip. And all were sealed in one step, which any slip stops.

**Fix.** It keeps its own deposit. If the step still fails, it is halved until the changes at fault are alone, and those are given up.

**Cost.** None unless one fails.

**Test.** `ReturningCopyTest.aChangeThatCannotBeSealedAgainStopsNoOther`.
