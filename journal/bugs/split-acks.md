# Acks that were split between stamps were asked for again too late

**Found by** the simulator (seeds 10182342 and 10268205), and shown on real processes by two independent model testers of the core.

**How it showed.** After an outage, receipts took 1.9 s. The second tester needed no fault at all: with clocks 20 ms off, the median went from 24 ms to 0.9 s, and lanes answered `busy`.

**Cause.** Voters whose clocks differ ack different stamps. The owner asked again only after three times its usual wait, and each such wait then lengthened the usual one.

**Fix.** The owner asks again within 40 ms once a quorum has acked, but not one stamp. This is e23403d's fix, which was reverted for [another bug](false-refusals-use-up-an-outage.md).

**Test.** `TimelyReceiptsTest.splitAcksAreAskedForAgainAtOnceThoughThePeersAreStillHeard`.
