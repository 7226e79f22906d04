# A new suspension is taken for the repeat of one that a readmission ended

**Found by** an independent model tester of the operator's tools.

**How it showed.** Validators hold a suspension through an outage, and log it. The exchange readmits the account, and an auction settles. A new suspension, in good time for the next auction, exits with 1 and says that it did not reach the settled one.

**Cause.** Only a repeat that reports its outcome deletes the note in `.gavel-unconfirmed`. `readmit` leaves it.

**Fix.** A confirmed `readmit` deletes the note. One on another machine cannot, so a repeat asks the cluster for the date of the last readmission, and answers only from the first attempt after that.
The note therefore keeps every attempt, and a readmission is dated by the validators' clocks.

**Rejected.** With no note at all, [a bar that missed a close](record-missed-bar-exits-0.md) would exit with 0 again.

**Cost.** A route, and one more read for a repeat. After a handover it asks the earlier clusters too. A ledger remembers only its latest 4,096 orders. Past that, or if an earlier cluster is out of reach, the old note still gives exit code 1 once.

**Tests.** `BarAfterReadmissionTest` and `FirstAttemptTest`. The first used to set only the validators' clocks ten minutes ahead, which made the attempt seem to follow the readmission. It now waits for a close.
