# A plain bid beneath a lapsed change was listed as withdrawn, and won

**Found by** a model's review of the copies of the rules for sweeps.

**How it showed.** A folder saw a program's plain bid. The program withdrew the lot, the folder replaced the bid in an outage, and the program withdrew the lot again. `bid list` said `withdrawn`, and the bid was charged.

**Cause.** No sweep ends a plain bid. `LineIndex` put the second sweep on the bid's line because it ended the dated change there. That change had lapsed and was taken off, but the sweep stayed, above the plain bid.

**Fix.** A sweep from elsewhere stays on a line only if a dated word is left beneath it, as in the tally. TypeScript's `lineValues` had that rule already. It costs nothing.
The list is now true, but the lot's withdrawal still does not end the bid, which `FormerLimitsTest` shows.

**Test.** `WrongBidTest.aPlainBidBeneathALapsedChangeIsListedAsTheTallyHasIt`.
