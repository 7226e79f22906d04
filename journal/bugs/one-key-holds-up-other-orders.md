# One key's orders held up results, credits and cancellations

**Found by** independent model testers of the exchange and of the limits.

**How it showed.** A `read` key's postdated revocations of itself kept every credit out. A stream of amendments held back another auction's result for as long as it ran.
Repeats of an amendment in an outage left no room for a cancellation, and made a timely suspension miss the close. A `market` key could make a payout's draft lapse, or recall a name so that it could never be listed.

**Cause.** All orders shared one limit and one queue, and a drop named only a hash.

**Fix.** [Each key and kind has its own places and turns](../turns-of-orders.md). A postdated order is not kept, a drop names its subject and needs that role, and only the root adds names to a ledger that knows them all.

**Cost.** Timely bars share the log with other sources until a cut waits for them.

**Tests.** `FloodedOrdersTest` and `ExchangeKeysTest`.
