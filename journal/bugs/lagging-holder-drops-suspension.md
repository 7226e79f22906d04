# A validator that was behind dropped a suspension that it held

**Found by** an independent model tester of the operator's tools, by reading. It was shown in simulated time, and not on real processes.

**How it showed.** A validator missed a suspension and a readmission, and then said that it held a second suspension. As it caught up it deleted that order, which a restart then lost.

**Cause.** Between the two blocks the order looked like a repeat, and `UrgentOrders` forgets those.

**Fix.** An order stays on disk until it is logged, or the process has reached the height at which it was signed. Meanwhile it holds up other blocks only while it would take effect.

**Test.** `HeldBarsTest.aHolderThatIsBehindKeepsItThroughAnEarlierSuspension`.
