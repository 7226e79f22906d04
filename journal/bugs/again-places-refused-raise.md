# `bid again` on another machine placed a raise that had been refused

**Found by** an independent model tester of histories.

**How it showed.** A raise from 100 to 900 missed its shard's cut in an outage, and was refused. The exchange postponed before the other shard had closed. A second machine's `bid again` placed 900, which was published and charged.

**Cause.** Validators show every stored entry of a cancelled listing, and give no receipts there. Only the sending folder knew of the refusal.

**Fix.** A cancelled listing says which shards had their cuts. In those, `bid again` copies a last word only with its receipt, and otherwise stops and names the bid. [The design](../placing-again.md) has the options.

**Cost.** After such a cancellation, a folder that lacks the receipts must put or set its bids. That also holds for a listing from before 7.0.0 that the folder first reads after its close.

**Tests.** `CarryingTest`, and `LedgerTest.aCancelledAuctionSaysWhichShardsHadTheirCuts`.
