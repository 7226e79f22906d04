# A refill took a second or more for each auction, however small

**Found by** an independent model tester's long run with faults, in which one process was unready for 124 s.

**How it showed.** That process had an old disk, and over 30 small auctions had settled without it. Its log shows 34 s until it voted, on starved cores, and 90 s of refilling.
In memory, 13 auctions with next to no bids took 12.5 s.

**Cause.** Each step of a reopening waited for the next heartbeat: the start, the opening of the batches that had come, each next owner and the end.
It also waited for peers' releases as on the day, before it asked for them.

**Fix.** Each step follows the event that allows it, and a settled auction's releases are asked for at once. The same 13 auctions take 1.5 s.

**Cost.** None is known. A liar's word that it has the auction can start a reopening a heartbeat before the others have said that they archived it.

**Test.** `SlowRefillTest.smallAuctionsTakeRoundTripsAndNotHeartbeats`.

## Two other reports that were no bugs

**Eight times "not exported", in the same run.** The checker counts tries, and its auditor repeats one auction until it is exported. It reports a failed try in a calm or at the end, and reported none.
All 79 settled auctions were then exported and passed the chained audit.

**No result 45 s after the close,** once, in the scenario of `genesis` on two restored hosts. It showed again in one of three runs beside a build on two cores, with the logs kept.
The shard needs the last validator, which the scenario starts after the close, and that JVM took 48 s to reach its first line. The result came 19 s after that line, with every bid.
