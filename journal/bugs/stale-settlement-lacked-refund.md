# A bill lacked its refund in a partition

Found by an independent model tester of the exchange's orders. At a site that was cut off, `exchange settlement`, `exchange rows` and `auction results` left a confirmed curtailment out, and exited with 0.

**Cause.** Validators that hear no quorum were believed of any auction that had ended. Since curtailments, that can still change.

**Fix.** `Endings` holds the one rule for `Reader.auction`, `Reader.end` and exports: such an answer is final only if the auction was cancelled or sold no megawatts. Otherwise it is asked for again as a current one.

**Cost.** In an outage these reads exit with 3, and `account winnings` shows nothing for such an auction. With a quorum nothing is added.

**Test.** `CurtailedAuctionTest.validatorsThatHearNoQuorumAreBelievedOnlyIfNoLotCanBeCurtailed`
