# A standing step was called replaced, and lost after a postponement

Found by an independent model tester of the trader's commands.

**How it showed.** A curve's price of 30 left one step and came back on the other. Sent again, that row was passed over, and after a postponement it was never placed.

**Cause.** A row was matched with the first line that had ever had its words.

**Fix.** A line that has them now comes first. It cost nothing.

**Test.** `FalseAnswersTest.aPriceThatCameBackOnAnotherStepIsNotCalledReplaced`.
