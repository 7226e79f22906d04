# Previewed withdrawals show which price stayed

Found by an independent model tester of marks and stored instructions.

**How it shows.** The desk previews the withdrawal of three steps with no reference, and a book then re-prices two. Validators get a withdrawal only for the third.

**Cause.** `Previewed.isAnotherBid` compares amounts, and rows are left out one by one.

**Fix.** `Previewed` goes by marks alone, so it leaves out all of a new book's steps.

**Test.** `UnnamedStepsTest.previewedWithdrawalsDoNotShowWhichPriceStayed`.
