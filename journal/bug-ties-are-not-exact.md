# "Earliest acknowledgment" is not exact, and a liar can bias a tie

**Found by** a model reviewer of the ticks, by reading. It is open, and has no full fix.

**How it shows.** An owner that lies can keep back a certificate with an earlier stamp, and record it after its batch has receipts. The batch then ranks before a rival whose receipt is earlier.
Its cut can give any stamp before the close to a batch that has no receipt, and it can decide late whether such a batch counts. It sees no other amount when it chooses.

**Why there is no fix.** No single moment of acknowledgment exists. Any 14 votes make a certificate, each validator sees another 14 first, and a certificate that was kept back looks exactly like one that was slow.
So two honest validators can rightly acknowledge one batch at two stamps, and the rule must pick one of them that every later quorum can find.

- *The first record stands.* A receipt may already have gone out at an earlier stamp from another validator, so the bid would rank later than its receipt says. That breaks the stronger promise.
- *Refuse a cut's late stamps.* An honest proposer also holds only the later of two certificates, so honest cuts would be refused, and results would wait.
- *Order every batch through the log.* A lying leader then chooses the order outright, and [its death shuts everyone out](lanes-or-log.md).

**An attempt** gave each batch one stamp. The first certified record stood for good, and nothing was acked before it: no aim, and no last batch with the report. The test below then passed.

It did not give a *bid* one stamp. An owner lets its batch be certified and holds the record back. The client gets a receipt from another lane, and the owner then records its earlier stamp. In a test the receipt
said 120 ms and the bid ranked at 10. Each way out gives a liar more:

- If the latest copy counts, a liar can move a rival's bid back by proposing it again.
- If no second copy is acked while the first may count, a liar can keep a bid from its receipt until the close.
- If a late record is refused, then so is a slow honest one, and voters cannot agree on which is late.

It also cost time. In the simulated rush the median wait rose from 72 to 104 ms, and the longest with 7 validators gone from 237 to 330. So it was dropped.

What a liar can gain is bounded: a stamp needs a true certificate, so it is no earlier than the moment when honest validators had stored the bid.

**Test.** `AcksTest.aBatchKeepsTheStampOfItsReceipt`, which is expected to fail.
