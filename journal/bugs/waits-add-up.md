# A client could wait 16 s for an answer that is due in 8

**Found by** an independent model tester with a load script and random faults, on starved cores.

**How it showed.** A validator that had just restarted gave no answer in 16 s to three requests with entries. The soak's record does not say where they waited.

**Cause.** An entry may wait for its own batch, then for the cut, and then for the acks of a copy in the cut. Each wait had a limit of its own. During bidding the waits for
another lane, for a batch and for its receipt added up in the same way.

**Fix.** They now share one limit, from the request's arrival: 5 s during bidding, and 8 s from the seal or the arrival, whichever is later.

**Cost.** A request whose receipt would have come just after that is answered `Pending`, and must be made again.

**Tests.** `LastReceiptsTest.theWaitsForTheCutAndForItsAcksShareOneLimit` and `soDoTheWaitsForItsOwnBatchAndForACopyInTheCut`.
