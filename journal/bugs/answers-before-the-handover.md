# A cluster that awaited its handover answered as if it kept the books

**Found by** an independent model tester of the operator's tools.

**How it showed.** With the new cluster file before `hand-over`, `exchange ready` exited with 0, though the cluster takes no order. `exchange accounts` showed no accounts and exited with 0.
`exchange payouts --reference` said that there was no record of a payout that had been paid.

**Cause.** The ledger knew that it awaited its accounts, but only orders asked. Reads took the empty ledger for the books.

**Fix.** Until then, the check that every read of accounts and every read of the exchange passes refuses it, and says why. That holds for clients of 2.0.0 too.
`exchange ready` has no key, so it asks the new route `/v1/log/inheritance`. It still shows the validators, and exits with 3.

**An option that lost.** An unready `/health/ready` or status would stop `hand-over` itself, which needs the new cluster to be running.

**Cost.** One more read in `exchange ready`, in a cluster that has a predecessor. A script that waits for that command before it hands over must read `ready` and `needed` from `--json`.

**A fault in the fix.** The next tester left up only two validators that had missed a handover, and `ready` said that it was still awaited. It now says so only if a quorum is ready.

**Tests.** `HandoverTest.aClusterThatAwaitsItsHandoverDoesNotAnswerForTheBooks` and `aMinorityIsNotBelievedThatTheHandoverIsStillAwaited`.
