# A lot's withdrawal that 4.0.0 stored after a missed revocation was lost

**Found by** an independent model tester of [an earlier fix](stored-change-misses-bid-placed-anew.md).

**How it showed.** 4.0.0 stored `bid withdraw south` in an outage, under a key that had been revoked. Another machine had placed the bid anew. After the upgrade that bid stood, and the list exited with 0.

**Cause.** 4.0.0 stores such a withdrawal with a date, and `VoidChange` looked only at words that lack one. 5.0.0 does the same if it gets the validators' time and no read.

**Fix.** A void withdrawal with no receipt follows its bid at the date that it has. If its revision was raised above another word's, which may be a thief's, it tells no time, and lists fail until the trader decides.

**Cost.** Once a key has been changed or an auction postponed, each read looks through the words that have no receipt.

**Test.** `DatingTest.aDatedWithdrawalUnderARevokedKeyEndsOnlyAnEarlierBid`. The tester's script passes with 4.0.0's own command and folder.
