# Unsigned orders waited in a queue that counted requests and not bytes

**Found by** an independent model tester of the API.

**How it showed.** One connection sent hand-overs of 8.5 MB that were slow to decode. A validator of 2,800 MiB died within a minute.

**Cause.** A body left its budget once it had arrived, and could then wait 30,000 times over. Questions about fates had the same flaw.

**Fix.** A body that has arrived is added to its request's `Charge`, on every route, and a closed connection's steps hold nothing.

**An option that lost.** Weighing the queue by bytes refuses whoever comes when it is full, and that may be the exchange with a large listing.

**Test.** `HeldRequestsTest`, `BodiesTest` and `UnsignedOrdersTest`.
