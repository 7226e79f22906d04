# A replacement that could never stand got a receipt

**Found by** an independent model tester of the trader's clients.

**How it showed.** The command line withdrew a program's bid and placed another on its lot. The program then replaced its bid through the TypeScript client, and was told `acknowledged`. Its row was `withdrawn`.

**Cause.** A new bid on the lot is followed by a withdrawal with the highest revision, which no date outranks. Validators took the replacement all the same, and that client compares nothing.

**Fix.** They refuse it as `overtaken` (`RivalChanges`). A further withdrawal still gets its receipt.

**What stays open.** A validator that has yet to count that withdrawal still takes the replacement. Having changes wait for a current book was [tried for counted ones](late-dated-change-overrides-counted.md#what-stays-open).
It made them miss the close, and cannot help against a liar or two that arrive together. `Trader` finds the withdrawal itself.

**Cost.** One more lookup in the book for each dated replacement.

**Test.** `RefusalsTest.norAReplacementOfABidThatIsWithdrawnForGood`. The case after it is expected to fail.
