# A second ceremony for one epoch failed at its very end

**Found by** an independent model tester of the operator's tools.

**How it showed.** With the same data folder, every member made its share and then exited with 2, since `epoch-2` was the dropped successor's.

**Cause.** A store was named by its epoch alone.

**Fix.** A genesis that finds another cluster's store there makes `epoch-N-ID` beside it. A start still refuses another owner's store. A member whose genesis fails stays to hand the transcript on.

**Cost.** The dropped store stays on the disk. Telling the administrator to delete it was dropped, since nothing shows that it is not the live one.

**Test.** `AdministratorTest.aSecondCeremonyForOneEpochLeavesTheFirstOnesStoresAlone`.
