# The order of a lot's entries showed equal or unchanged prices

**Found by** an independent model tester of secrecy.

**How it showed.** One validator named the lots whose steps were equal, or unchanged after a postponement that voided them. Only there did the first entry lack the lowest line.

**Cause.** The leading row was the one with the lowest hash, and that hash was also its line, unless a twin or a void bid had that.

**Fix.** The lead goes by a hash that is never sent.

**Cost.** None. An auction from before the upgrade keeps the old order, since its machines must agree with 4.0.0 on line 1, or a row would stand twice.

**Test.** `BlindToAmountsTest.theFirstOfALotsStepsDoesNotAlwaysHaveItsLowestLine`.
