# The order of a lot's entries showed equal or unchanged prices

**Found by** an independent model tester of secrecy.

**How it showed.** One validator named the lots whose steps were equal, or unchanged after a postponement that voided them. Only there did the first entry lack the lowest line.

**Cause.** The leading row was the one with the lowest hash, and that hash was also its line, unless a twin or a void bid had that.

**Fix.** The lead goes by a hash that is never sent.

**Cost.** None.

**The second round.** At first an auction from before the upgrade kept the old order, and reused void bids' lines, in order to agree with 4.0.0 on line 1. But 4.0.0 gives that to the cheapest row, so there was nothing to agree with. Both now hold in every auction.
Another tester then saw that the lead left a gap in the file's order. Where steps had two deposits in turn, that showed on which lots the prices had changed. The first row that looks like the lead now takes its place.

**Test.** `BlindToAmountsTest.theFirstOfALotsStepsDoesNotAlwaysHaveItsLowestLine`, `underTheOldRulesTooANewBidDoesNotTakeTheLineOfAVoidOneWithItsPrice` and `theOrderOfDepositsDoesNotShowWhichRowLeads`.
