# The desk's overview was out of date, with no mark

**Found by** an independent model tester of the connectors.

**How it showed.** A desk that reached only a minority gave a cancelled auction as open, and paid-out funds as free, with status 200.

**Cause.** [As for `exchange cancel`](record-cancel-exits-0-and-auction-sells.md), the desk never asked whether its reads had a quorum.

**Fix.** The overview answers 503 then. The folder still learns the auctions, and the page falls back on the stored overview with its notice.

**Cost.** The page shows no new balance in an outage.

**Test.** `StaleAnswersTest`.
