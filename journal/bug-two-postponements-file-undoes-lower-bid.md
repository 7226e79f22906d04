# After two postponements, the day's file brought back a price that had been lowered

**Found by** an independent model tester of the trader's clients.

**How it showed.** A trader bid 1,900, and after a postponement 900. After a second one the day's file placed 1,900 again, with exit code 0, and that was charged.

**Cause.** `bid again` knew that a bid in a later listing supersedes the earlier one on its lot. The check of a file's rows did not.

**Fix.** A superseded bid counts as replaced (`LastWords`). A backup that knows neither amount refuses any on that lot.

**Cost.** To have the first amount after all takes a new reference, or from such a backup `--force`.

**Test.** `CarryOverTest.norAnAmountThatALowerBidInAListingBetweenTookThePlaceOf`.
