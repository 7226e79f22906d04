# A withdrawal file's row takes out the step that a book moved to its line

**Found by** an independent model tester of the trader's commands.

**How it showed.** A book had 70 MW at 30 and 50 MW at 20, with no references. The next book kept only the 50 MW. `bid withdraw --file` with the row for 70 MW at 30 then took out the 50 MW at 20, and exited with 0.
With references the 50 MW stay.

**Cause.** The second book moves the remaining step to line 1, so that validators cannot tell which one stayed. `Finder.describes` accepts any amount that the line's bid has ever had,
and all words with no reference on a line count as one bid. `Finder.isLostInABook` guards only names that are slots.

**Fix.** A book's steps have [marks of their own](../stored-instructions.md). `LineView.continues` takes such a row for the earlier bid only if its amount is unchanged, and rows and slots both go by that.

**Test.** `MisreadIntentTest.aWithdrawalRowOfADroppedStepLeavesTheOtherStep`.
