# On full cores, a new command could not get in before the close

**How it showed.** Seven warm validators shared two cores, and 2,000 connected clients sent 3,000 or 4,000 bids a second for 14 s. A `gavel bid place` began 12 s before
the close, and another 7 s before. None had a receipt, even when 96% of the other bids counted.

**Causes.**

1. Handshakes, proofs and passes ran at a niceness of 10. Beside some tens of busy threads, that is about a hundredth of a core.
2. Connected clients took slowness for a fault, and dialled 3,700 times in one rush. One that had every validator hung up on them in turn, until it had none.
3. A newcomer waited behind all those handshakes at each of its steps, since they shared one queue.

**Fix.** The strangers' thread has a niceness of 3, and handshakes take [rests](reads-cost-bids.md#the-fix) while receipts are slow, so they have both a floor and a ceiling.
Proofs and passes have a thread of normal priority that rests too. A connection's first read has a queue of its own. After a slow receipt a client does not look for new
validators for three times as long, and at most 5 s. It hangs up only while it has more than n - q + 1 connections open.

| version | commands with a receipt | they took |
| --- | --- | --- |
| before | 0 of 4 | |
| only the queue for first reads | 0 of 4 | |
| all of it | 8 of 8 | 1.9 to 13.9 s |
| the same at 8,000 to 15,000 bids a second, which is past capacity | 3 of 3 begun at 12 s, and 0 of 3 at 7 s | 6.6 to 14.1 s |

The machine's other cores were busy, and the cluster's capacity varied twofold between runs. The other changes were not measured apart.

**A mistake on the way.** A client whose connections all died just after a slow receipt entered an outage without having dialled, and then dialled at only one try in four.
The test found it. In an outage a client now dials whenever every connection is silent. The runs above came before that.

**Cost.** A flood of handshakes now competes equally with the opening after a close, and outweighs share work before it. The floods of [strangers.md](../strangers.md) were not run again.

**Tests.** `SlowClusterTest` and `RestsTest`.

## An overload was not fair

[A later design](../oldest-first.md) mended most of this.

Past capacity, bids up to 13 s old miss while later ones count. A validator refuses what has waited a second, and the bid loses its place.
`ClientPolicyTest.anOverloadCostsOnlyTheLatestBids` shows the same unfairness with overloaded ports, and is expected to fail.

In an experiment (d61bd16e) a stalled lane held its entries in order, and refused none for its wait. Each pair ran on one cluster, one straight after the other.

| bids a second | counted a second: refusing, holding | missed of those sent in the first 3 s: refusing, holding |
| --- | --- | --- |
| 4,000 | 3,895, 3,880 | 0, 0 |
| 8,000 | 3,163, 6,549 | 4,635, 0 |
| 9,000 | 5,890, 5,197 | 221, 13 |
| 15,000 | 8,845, 6,762 | 1,478, 882 |

The second pair suggested twice the throughput, and the next two did not bear that out. Holding was fairer, but bids still missed while others sent 7 s later counted, so it
was not adopted. The likely reason is that each validator's queue moves at its own pace. Then lanes would have to tell each other how old their queues are.
