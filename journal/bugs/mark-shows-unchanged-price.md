# A mark shows that a new bid has the price of a void one

Found by an independent model tester of marks and stored instructions.

**How it shows.** A postponement changes the minutes of twelve lots, and the trader sends a new file. Before the close, the headers on one validator's disk name the four lots whose price is unchanged.

**Cause.** `Placing.newMark` skips only the marks of words that are not void, so the same words get the same hash again.

**Fix.** A new bid takes neither the mark nor the hashed line of a void one. The line showed the same in 4.0.0.

**Test.** `MisreadMarksTest.aNewBidDoesNotShowThatItHasAVoidOnesPrice`.
