# A new disk got nothing of an auction that was cancelled under 1.2.0

**Found by** an independent model tester of [the fix for earlier cancellations](cancelled-auction-given-up.md).

**How it showed.** After the upgrade every disk was replaced as the manual says. `bid again` from a backup then placed a bid that had been withdrawn.

**Cause.** Peers named the tops of their lanes by the certificates in their pages. A store of version 1 has none there: each batch carries the certificate of the one below. So every peer said that the auction was empty.

**Fix.** Peers also read those certificates. Under version 1 a batch had its receipts before the next one was stored, so they name the batch just above too, by its owner's signature.
It is copied unless 13 peers lack it. Such batches are taken only in auctions that ended before the upgrade, since a liar can make them up.

**Cost.** A peer reads all of such an auction's batches to answer.

**Test.** `OldCancellationTest`.
