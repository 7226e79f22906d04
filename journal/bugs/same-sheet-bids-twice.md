# One sheet, saved in two formats, bid twice

**Found by** an independent model tester of files.

**How it showed.** A reference was read as `01.03.2027` from CSV and as `2027-03-01` from the workbook. Both bids stood, and only one was lowered.

**Cause.** The guard against a second bid looked only for another amount.

**Fix.** Any standing bid on the lot that the instruction does not repeat needs `--further`.

**Cost.** A program that adds equal bids to a lot, one call at a time, must now give its consent.

**Test.** `RepeatedBidsTest.theSameAmountUnderAnotherReferenceIsASecondBid`.
