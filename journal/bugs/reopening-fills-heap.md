# A small heap ran out of memory just after the settlement

**Found by** an independent model tester of the node, once, with a validator that was restarted with 110 MiB.

**How it showed.** That day's 111,500 bids did not repeat it, though the validator needed 28 full collections. With 169,000 it died 2 s after the settlement. Its heap dump had
two sets of lanes, and the core's thread was reading the second from disk.

**Cause.** The validator had stored the whole auction with a larger heap, and reopened it to finish its copy.

- [The limit on what is read at a start](restart-with-smaller-heap.md) did not apply to a reopening, which read everything.
- It then saw that this was too much, and read one owner's lanes while it still referred to all of them.
- A fetch's timer kept stopped lanes in memory for seconds. Reading is a single event, so no timer could run out meanwhile. By reading, a full heap could meet that too, between two auctions of a refill.

**Fix.** A reopening reads only what fits. `RefillRoom` counts stopped lanes until their timers have run, and the next part waits for that unless they are small. A fetch that has ended leaves its timer nothing to keep.

**Wrong guess.** That 110 MiB is simply too little for the JVM. It is tight, but the dump was nearly all entries.

**Cost.** A refill waits 0.6 s after each large part or auction.

**Test.** `SmallHeapTest.afterTheSettlementItReadsBackNoMoreThanFitsAndLetsGoOfOnePartBeforeItReadsTheNext` counts the batches that can be reached from a validator and its timers.
One case in `FetcherTest` does the same for a fetch.
