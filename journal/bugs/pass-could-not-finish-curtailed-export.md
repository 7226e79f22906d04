# A pass could not finish the export of a curtailed auction

Found by an independent model tester of the exchange's orders. An export that took over 5 minutes failed at its last step.

**Cause.** The curtailments' blocks were read last, and a pass reads the log only while it is fresh.

**Fix.** They are read first. A longer life for the log would let the pass read later days.

**Cost.** None.

**Test.** `CurtailedAuctionTest.aPassThatWasFreshAtTheStartFinishesTheExport`
