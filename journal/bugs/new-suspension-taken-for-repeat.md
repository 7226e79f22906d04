# A new suspension is taken for the repeat of one that a readmission ended

**Found by** an independent model tester of the operator's tools.

**How it showed.** Validators hold a suspension through an outage, and log it. The exchange readmits the account, and an auction settles. A new suspension, in good time for the next auction, exits with 1 and says that it did not reach the settled one.

**Cause.** Only a repeat that reports its outcome deletes the note in `.gavel-unconfirmed`. `readmit` leaves it.

**Fix.** A confirmed `readmit` deletes the note. One on another machine cannot, so the next suspension there still exits with 1, once, though all that it prints is true.

**Rejected.** With no note at all, [a bar that missed a close](record-missed-bar-exits-0.md) would exit with 0 again.

**Still open.** To know of a readmission elsewhere, the command would have to ask the cluster for the date of the account's last one, and drop an older note. No route gives that, short of reading the log's blocks.

**Tests.** `BarAfterReadmissionTest`, whose case with another machine is expected to fail.
