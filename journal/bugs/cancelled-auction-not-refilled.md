# A new disk never got a cancelled auction's bids back

**Found by** an independent model tester of the core.

**How it showed.** After a postponement, every disk was replaced as the manual says. `bid again` from a backup then placed a bid that had been withdrawn, with no warning.

**Cause.** Only settled auctions were refilled. A process was ready without a cancelled one's batches, and told traders that they had no entries there.

**Fix.** `CancelledAuctions` asks q-1 peers for their highest certificates, which cover every receipt, and copies the batches under them. Until then the process is not ready, and does not answer
for that auction. If archives leave too few peers to ask, it counts as archived, and the trader is told so.

**Cost.** A refill also copies cancelled auctions. [Two gaps](cancelled-auction-given-up.md) were mended later.

**Test.** `CancelledRefillTest`.
