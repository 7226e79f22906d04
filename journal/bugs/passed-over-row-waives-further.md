# A row that was passed over let a new row double a step

**Found by** an independent model tester of the trader's commands.

**How it showed.** A book had 10 MW at 30, and the next had 70 MW at 35. A file with the old 10 MW and a new 70 MW at 36 was then placed beside the 35, with no `--further`, and 140 MW were bought.

**Cause.** The old row claimed its line, so the file seemed to list the step that had taken its place.

**Fix.** Such a row lists that step only if both have one reference.

**Cost.** A file that is sent again with a new row, after one of its unnamed steps was replaced, needs `--further`.

**Tests.** `WrongBidTest.aRowThatIsPassedOverDoesNotListTheStepThatTookItsPlace` and `butItsReferenceDoes`.
