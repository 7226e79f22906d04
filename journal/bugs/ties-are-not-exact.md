# "Earliest acknowledgment" is not exact, and a liar can bias a tie

**Found by** a model reviewer of the ticks, by reading. It is a limit of promise 4, since no design without agreement on each bid can end it.

**How it shows.** An owner that lies can keep back a certificate with an earlier stamp, and record it after its batch has receipts. The batch then ranks before a rival whose receipt is earlier.
Its cut can give any stamp before the close to a batch that has no receipt, and it can decide late whether such a batch counts. It sees no other amount when it chooses.

**Why there is no fix.** No single moment of acknowledgment exists. Any 14 votes make a certificate, each validator sees another 14 first, and a certificate that was kept back looks exactly like one that was slow.
So two honest validators can rightly acknowledge one batch at two stamps, and the rule must pick one of them that every later quorum can find.

- *The first record stands.* A receipt may already have gone out at an earlier stamp from another validator, so the bid would rank later than its receipt says. That breaks the stronger promise.
- *Refuse a cut's late stamps.* An honest proposer also holds only the later of two certificates, so honest cuts would be refused, and results would wait.
- *Order every batch through the log.* A lying leader then chooses the order outright, and [its death shuts everyone out](../lanes-or-log.md).

**An attempt** gave each batch one stamp. The first certified record stood for good, and nothing was acked before it: no aim, and no last batch with the report. The test below then passed.

It did not give a *bid* one stamp. An owner lets its batch be certified and holds the record back. The client gets a receipt from another lane, and the owner then records its earlier stamp. In a test the receipt
said 120 ms and the bid ranked at 10. Each way out gives a liar more:

- If the latest copy counts, a liar can move a rival's bid back by proposing it again.
- If no second copy is acked while the first may count, a liar can keep a bid from its receipt until the close.
- If a late record is refused, then so is a slow honest one, and voters cannot agree on which is late.

It also cost time. In the simulated rush the median wait rose from 72 to 104 ms, and the longest with 7 validators gone from 237 to 330. So it was dropped.

**A second attempt, on paper,** came with lines. A revision is a time in the entry's own signed bytes, so it has one value whoever carries the entry. Ties could go by that.

| the sender writes | why it fails |
| --- | --- |
| a time that has passed, as a revision is | Nothing stops it from writing the moment of the listing. Every tie would go to whoever lies most |
| the same, and voters refuse an entry that is too old | Honest voters disagree at the edge, and a refused batch stops an honest lane. A bid stored in an outage could never be resent |
| a time to come, which counts only with a certificate as early | A liar that sits on the entry until then voids the bid, and not just its tie |
| the same, and a later certificate's stamp counts in its place | Whoever cares about ties writes a time that it will miss, and the stamp moves as it does now |

**The general reason.** Suppose that every receipt of a bid and its row always had one stamp. Two lanes can certify the bid at different times, and either owner may then fall silent.
Validators would have to choose one of the two stamps, all the same one, before any receipt. That is agreement on each bid. Without a leader it cannot be sure to end in a fixed number of rounds,
and with one the leader chooses the stamp. A lying leader gains at least what a lying owner does now, and a dead one holds up everybody's receipts.

Nor would it make ties fairer. A liar that may not move its friend forward can hold the rival back until that client tries another validator. So the order of bids that are on their way at
the same time is the liar's to bend in any design. Of the others it is not: a bid that had its receipt before another was sent ranks first, to within the spread of honest clocks.

What a liar can gain is bounded: a stamp needs a true certificate, so it is no earlier than the moment when honest validators had stored the bid.

**Test.** `AcksTest.aBatchKeepsTheStampOfItsReceipt`, which is expected to fail.
