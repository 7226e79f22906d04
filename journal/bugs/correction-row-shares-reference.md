# A corrected row stood beside the first under the same reference

**Found by** an independent model tester of the command line and the client.

**How it showed.** A file with both rows placed both, and the higher was paid.

**Cause.** Namesakes were sought only among the stored bids that the file did not repeat.

**Fix.** They are sought among all standing bids and the file's own new rows.

**Test.** `RepeatedBidsTest.aReferenceHasOneAmountOnALot`.
