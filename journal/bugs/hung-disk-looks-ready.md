# A validator whose disk hung passed every check

**Found by** an independent model tester of the operator's tools.

**How it showed.** With one validator's syncs held, `doctor` allowed another to stop, and bids then got no receipts while every check passed.

**Cause.** Nothing watched for a write that does not end, and an idle process made none.

**Fix.** A write that has taken 10 s stalls the store. The process then logs it, says in its heartbeats, health and status that it is not voting, and carries on if the disk comes back. An idle one syncs a write every 2 s.

**Cost.** That write. Exiting was dropped, since one stall of shared storage would stop every process for good.

**Test.** `StoreTest.aCommitThatDoesNotEndStallsTheStoreUntilItDoes` and `ReadinessTest`.
