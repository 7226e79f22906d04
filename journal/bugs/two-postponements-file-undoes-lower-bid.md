# After two postponements, the day's file brought back a price that had been lowered

**Found by** an independent model tester of the trader's clients.

**How it showed.** A trader bid 1,900, and after a postponement 900. After a second one the day's file placed 1,900 again, with exit code 0, and that was charged.

**Cause.** `bid again` knew that a bid in a later listing supersedes the earlier one on its lot. The check of a file's rows did not.

**Fix.** A superseded bid needs `--further`. A backup that knows neither amount refuses any on that lot.

The first version counted it as replaced. Another tester showed that a file of further bids was then passed over, with exit code 0.

**Cost.** To have the first amount after all takes `--further`, or from such a backup `--force`.

**Test.** `CarryOverTest.norAnAmountThatALowerBidInAListingBetweenTookThePlaceOf` and the case after it.
