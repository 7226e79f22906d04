# The old slot of a withdrawn step showed whether a book had changed its price

**Found by** a model's reading, and then reproduced on the planner.

**How it showed.** Two books set a curve with no references, and its steps were withdrawn. A withdrawal by a slot of the first book then went on the step's line if the second had the same price there, and on a spare line if not.

**Cause.** A row with no reference counts as the same bid as the one below it if their amounts are equal, and that chose the entry.

**Fix.** Once a line's bid has ended, only marks link its words for that choice. The trader is still told that the bid is withdrawn.

**Cost.** While the withdrawal of such a step is unconfirmed, a slot from before a change of price is refused, as it is while the step stands.

**Test.** `BlindToAmountsTest.theOldSlotOfAWithdrawnStepDoesNotShowWhetherABookHadChangedItsPrice`.
