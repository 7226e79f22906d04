# A replacement that could never stand got a receipt

**Found by** an independent model tester of the trader's clients.

**How it showed.** The command line withdrew a program's bid and placed another on its lot. The program then replaced its bid through the TypeScript client, and was told `acknowledged`. Its row was `withdrawn`.

**Cause.** A new bid on the lot is followed by a withdrawal with the highest revision, which no date outranks. Validators took the replacement all the same, and that client compares nothing.

**Fix.** They refuse it as `overtaken` (`RivalChanges`). A further withdrawal still gets its receipt. A validator goes by its book as it is, so one that has yet to count that withdrawal still takes the replacement.

**Cost.** One more lookup in the book for each dated replacement.

**Test.** `RefusalsTest.norAReplacementOfABidThatIsWithdrawnForGood`.
