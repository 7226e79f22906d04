# A file with no read doubles steps from before the upgrade (open)

**Found by** a model's reading, and then reproduced on the planner.

**How it shows.** Two numbered steps with no reference are placed before the upgrade, and placed again in a listing after it. A machine that has never seen them sends the same steps unnumbered, and gets no read before or after. A step then stands twice until that machine reads.
Six files were tried in five kinds of weather, known and unknown to their machine, before and after `bid again`. With any read, none doubled a step that it would not double in a new auction.

**Cause.** A copy keeps its original's mark, and these have none.

**A failed attempt.** A copy got the mark that its first words would have had, numbered among its equals by line. That passed the test. But machines that know different lines number two equal steps alike,
and one then ended the other: a lost bid, with every read whole (`equalStepsFromBeforeTheUpgradeBothStandWhicheverMachineKnewOfThem`). It was reverted. It would also have let the key test a write-only amount.

**Test.** `MisreadIntentTest.norStepsFromBeforeTheUpgrade`.
