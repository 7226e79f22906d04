# A bar that missed a close exited with 0 after a handover

**Found by** an independent model tester of the operator's tools.

**How it showed.** `suspend` reached no validator, the account won, and the cluster handed over. The repeat on the same machine named no auction.

**Cause.** The command read only the present cluster's auctions.

**Fix.** Its note names each attempt's cluster, and it asks every cluster from that one on. If one has stopped, or the cluster file is too new to lead there, it says that it cannot tell and exits with 1.

**Cost.** Such a repeat waits up to 30 s for a cluster that has stopped. The order has taken effect by then.

**Test.** `MissedBarAfterHandoverTest.alsoIfThatCloseCameBeforeTheHandover`.
