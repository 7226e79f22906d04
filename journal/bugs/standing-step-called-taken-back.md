# A void step that had stood was called taken back

**Found by** an independent model tester of the trader's commands.

**How it showed.** A book dropped one of two steps, which moved the other to line 1. A postponement then voided it. The same file was refused as "replaced or withdrawn", and nothing was won.

**Cause.** Words counted as taken back if they had ended on any line, though they were another line's last.

**Fix.** They are placed if at least as many lines ended with them as the file has such rows. It costs nothing.

**Test.** `WrongBidTest.aStepThatABookMovedIsPlacedAnewOnceItIsVoid`.
