# A relisted lot revived a row that a book had dropped

**Found by** [the oracle](../oracle.md), in memory.

**How it showed.** A book dropped a step. The exchange withdrew the lot, and listed it again in a postponement. The first file, sent again, placed that step.

**Cause.** A commit has no lot, so it was never among the lot's void words, and nothing there had ended the step.

**Fix.** A book that has a row on the lot also sweeps its void words. It costs nothing.

**What remains.** A book with no row on the lot may have been set after the lot was withdrawn, when it could have none. It is not taken to withdraw anything, so a file that is sent after the postponement places its rows.

**Test.** `WrongBidTest.aRelistedLotRevivesNoRowThatABookHadDropped`.
