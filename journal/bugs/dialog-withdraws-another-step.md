# The desk's Withdraw ended another step than the one shown

**Found by** a model tester in a browser, in 6 of 7 tries.

**How it showed.** The dialog showed 50 MW at 25.00 on line 2. Another desk's book moved that step to line 3, and put 70 MW at 35.00 on line 2. Withdraw then ended the 70 MW, and the 50 MW won.
Once the page had caught up, its preview offered the line's new bid too.

**Cause.** The dialog named the bid by a slot, which the library took for its line. Only Replace also said which entry it expected there, and that check failed even if a book had left the step as it was.

**Fix.** Every action of the dialog and of a preview names a lot and a line, and carries the slots that the page showed. Nothing is sent unless the line still has that bid, or the same words sealed again.
A dialog whose bid has changed lists the lot's bids, and the trader picks one.

The first fix also took a pending change for the same bid. By reading, that could be a book's row with another step, whose commit had no receipt yet. The dialog now sends nothing until that is settled.
The reading was prompted by one failure of the browser test on a machine at a load of 80, which left no trace of what the page had said. It did not come back in 22 tries, so its cause is not known.

**Cost.** A withdrawal from a file now stops for a new amount too, and takes a second preview.

**Tests.** `desk-megawatts.test.ts`, `pin.test.ts` and `meant.test.ts`.
