# A desk kept every day's bids in memory

**Found by** an independent model tester of the connectors.

**How it showed.** A desk with a small heap grew by 1.5 KB for each settled row, and ran out of memory on its fourth day.

**Cause.** `Trader` and `Stores` never dropped an auction.

**Fix.** Whenever a trader hears the list of auctions, it lets go of the settled ones and their cancelled listings, and `unfinished` no longer loads those. `PerListing` keeps a weak reference, so a call that is under way never meets a second copy.
A cancelled auction that was never listed again stays, since its changes may still be due.

Within a day, `SweptBooks` drops the earlier books once a later one has its receipt and they come to 1,000 rows, while no request is under way. That leaves 16 bytes a row. A program that lists them keeps them, so the page and Python no longer do.

**Cost.** A later question about a past day reads its files again, and so does a new bid that an earlier book had.

**Test.** `PastDaysTest`.
