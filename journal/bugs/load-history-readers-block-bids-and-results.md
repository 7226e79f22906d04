# Readers of past results kept a trader from bidding

**Found by** an independent model tester of load.

**How it showed.** A thousand connections to each validator read one lot of ten past auctions in turn. A bid that was given 15 s before the close
was still waiting for its listing at the close, and the result could not be read for over 30 s.

**Cause.** A process keeps eight results, so every such read decoded and hashed a whole one. That ran on the one thread that serves listings and results from memory,
and each connection had a turn there. Listings, whole results and slots' fates took the same path.

**Fix.** That thread now answers only from memory. A read that needs a load goes to `Loads`, where auctions take turns and one load serves all who wait for it.
An auction that closed over an hour ago is loaded on a thread apart, so however many past days are read, today's load does not wait for them.

**Wrong guesses.** Pinning the open and latest auctions would need up to four times the heap for these caches. One turn for all strangers would not help,
because a command that reads a listing or a result is a stranger too.

**Cost.** Two threads, and a short step on the core's thread for a read that misses.

**Test.** `HistoryReadersTest`.
