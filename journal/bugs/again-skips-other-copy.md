# `bid again` skipped a listing in which only another copy had bid

**Found by** an independent model tester of the command line and the client.

**How it showed.** After two postponements a restored folder placed an old price and a withdrawn bid, with no warning.

**Cause.** The folder alone chose the listing.

**Fix.** `Postponement` compares every cancelled listing, and `LastWords` follows each bid through them. What is left out is named, and a dropped lot
no longer stops the rest.

**Wrong turns.** Placing all that ever stood in any listing was rejected, since a trader may have left bids behind on purpose. Those are named, and
`--from` places them.

**Cost.** `bid again` exits with 1 if it leaves out a bid that stood.

**Test.** `CarryOverTest.anOldCopyDoesNotSkipAListingInWhichOnlyTheOtherBid` and `CarryOverTest.aDroppedLotIsNamedAndStopsNoOther`, and
`TradersLifeTest`.
