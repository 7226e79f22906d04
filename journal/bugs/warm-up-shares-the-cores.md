# The warm-up shares the cores with an auction

**Found by** a model's review of secrecy and the warm-up. **It is open, and has no fix that keeps the other promise.**

**How it shows.** A process that starts during bidding practises beside the real auction, at a low priority, and ends with two full collections. It stops 5 minutes before the close, so it can delay a receipt but not cost a bid.

**Why it stays.** The warm-up exists to get this JVM's code compiled, so it must run in this process and take its processor time. The next day's auction is open nearly always,
and a restart 7 minutes before a close is promised to be warm in time. So it has to run beside an open auction.

At that restart the auction is open and the process is cold. It must be warm by the close, and the auction is open until then. So no rule can give both.

**Two attempts were built and run** on separate processes. A validator restarted on a core of its own while an auction was open, and every receipt needed its vote.
A client sent ten bids a second. Each line is one run of about a minute on a busy machine, and every bid got its receipt.

| build | wait for a receipt in ms: median, 99th percentile, worst | warm |
| --- | --- | --- |
| no warm-up | 87, 174, 209 | never |
| as it stands, at a niceness of 12 | 98, 499, 743 | after 59 s |
| the practice in Linux's idle class, so that it gets only time that nothing else wants | 86, 2,170, 2,272 | after 66 s |
| it waits until no auction is open | 82, 165, 210 | not while the auction was open |

The idle class made the worst waits three times as long. The likely cause is that a collection waits for every thread, the starved ones too.
Waiting ends the delay, but a process would meet nearly every rush cold, at 1,155 µs for a bid against 701, and that does cost bids. Neither was kept.

Pausing while real bids arrive would let any bidder keep every validator cold. Compiling ahead of time is not to be had: JDK 25's cache holds no machine code ([warm-up.md](../warm-up.md)).

**Test.** `WarmUpTest.itLeavesTheCoresToAnAuctionThatIsOpen` is expected to fail.
