# Pages of auctions and payouts skipped or repeated an item

**Found by** a model tester's reading of the API. The auctions' case was then shown on real processes.

**How it showed.** With 101 auctions, one was cancelled between the reads of two pages. The reader got another auction twice, and never that one.
A payout was skipped if an older one was dropped between two pages.

**Cause.** A page began at a position in a list whose items move. An auction that ends goes ahead of the unsettled ones, and payouts leave at the front.

**Fix.** Only ended auctions, which keep their places, are on a page that has a next one. A payout's position counts those that were dropped before it.
Released clients gain too, since they only pass `next` back.

**Cost.** Four bytes in a snapshot.

**Tests.** `AuctionPagesTest` and `PayoutRecordTest.theNextPageSkipsNothingWhenOlderPayoutsAreDroppedMeanwhile`.
