# "Earliest acknowledgment" is not exact, and a liar can bias a tie

**Found by** a model reviewer of the ticks, by reading. It is open, and has no full fix.

**How it shows.** An owner that lies can keep back a certificate with an earlier stamp, and record it after its batch has receipts. The batch then ranks before a rival whose receipt is earlier.
Its cut can give any stamp before the close to a batch that has no receipt, and it can decide late whether such a batch counts. It sees no other amount when it chooses.

**Why there is no fix.** No single moment of acknowledgment exists. Any 14 votes make a certificate, each validator sees another 14 first, and a certificate that was kept back looks exactly like one that was slow.
So two honest validators can rightly acknowledge one batch at two stamps, and the rule must pick one of them that every later quorum can find.

- *The first record stands.* A receipt may already have gone out at an earlier stamp from another validator, so the bid would rank later than its receipt says. That breaks the stronger promise.
- *Refuse a cut's late stamps.* An honest proposer also holds only the later of two certificates, so honest cuts would be refused, and results would wait.
- *Order every batch through the log.* A lying leader then chooses the order outright, and [its death shuts everyone out](lanes-or-log.md).

What a liar can gain is bounded: a stamp needs a true certificate, so it is no earlier than the moment when honest validators had stored the bid.

**Test.** `AcksTest.aBatchKeepsTheStampOfItsReceipt`, which is expected to fail.
