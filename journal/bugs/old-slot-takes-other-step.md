# A slot from an earlier book withdrew another step

**Found by** an independent model tester of the clients.

**How it showed.** A book without references re-priced a curve and added a step at its top. `bid withdraw`, with the slot of the old 70 MW step, took out the new 5 MW step and exited with 0.

**Cause.** A book gives changed rows the lowest free lines, and two words on one line count as one bid if neither has a reference.

**Fix.** Nothing says which of a book's changed rows an earlier step became. So a slot of a bid with no reference stops the command if a book has changed that line's amount since, unless the lot has only ever had one line.

**Cost.** Such a step must be named by its present slot or its line, even if the book numbered its rows, since entries do not show who chose a line.

**Tests.** `UnmeantBidsTest.aSlotNeverNamesTheStepThatALaterBookPutOnItsLine`, and its transcript in `WrongBidTest`.
