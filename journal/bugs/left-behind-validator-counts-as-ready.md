# A validator that lacked the adopted rules counted as ready

**Found by** an independent model tester of the operator's tools, soon after [editions](../editions.md) were added. No release had it.

**How it showed.** The week passed with one of four validators on 4.0.0. `doctor` and `exchange ready` said that another could stop. When it did, no bid was taken.

**Cause.** 4.0.0 cannot decode the blocks that it lacks, and goes on saying that it is ready. The first trial missed that, because its old process had an empty disk and was still refilling.

**Fix.** Peers no longer count such a process as voting. `/health` gives the ledger's edition, and both commands compare each process's protocol with that.
Its own `/health/ready` is 4.0.0's, and at first went on saying so. Their heartbeats now tell it that they do not vote, so it reports that it has no quorum.

**Tests.** `LeftBehindTest`, `OutdatedPeerTest` and `RollingUpgradeTest.aValidatorThatLacksTheAdoptedRulesCountsAsDown`.

The last failed once in CI. By reading, it took a peer's health from before the restart, which can be 250 ms old. It now waits for one that shows the old protocol.
