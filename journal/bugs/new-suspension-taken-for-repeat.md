# A new suspension is taken for the repeat of one that a readmission ended

**Found by** an independent model tester of the operator's tools. It is not fixed.

**How it shows.** Validators hold a suspension through an outage, and log it. The exchange readmits the account, and an auction settles. A new suspension, in good time for the next auction, exits with 1 and says that it did not reach the settled one.

**Cause.** Only a repeat that reports its outcome deletes the note in `.gavel-unconfirmed`. `readmit` leaves it.

**Test.** `BarAfterReadmissionTest`, which is expected to fail.
