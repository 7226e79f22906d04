# A preview left a held bid out of its totals, and confirming sent it

**Found by** an independent model tester of the desk.

**How it showed.** A bid of 3,900 was held back, and never sent. The preview of a file with that row and one of 200 called it "Given before", and gave a total of 200. Confirming placed both.

**Cause.** The preview called every stored bid a repeat.

**Fix.** It goes by whether sending adds a bid, as the other checks do (`Placements`).

**Cost.** None.

**Test.** `LongLivedBidsTest.aPreviewCountsAHeldBidAsNew`.
