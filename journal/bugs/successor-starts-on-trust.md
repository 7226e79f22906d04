# A successor's audit chain could begin only on trust

**Found by** the model that built the audit's chain, as what it left.

**How it showed.** After a handover no audit could say `PASSED` again. A quorum of the old cluster could have signed any balances and keys into its final state, and nothing would have shown it.

**Cause.** An export ends at a settlement, so none covered the old log from the last one to the handover.

**Fix.** `gavel audit handover` replays that stretch, holds it against the old chain as any audit does, and compares the state that it reaches with the one that was signed.
It writes that state as the first link of the new chain. The successor's first audit must have inherited the same.

**Options that lost.** Putting the old log's end into the successor's first export would need both clusters running and two passes, on a day when the old one may be gone.
An export of its own would add a format for a few blocks, which the link's digest already pins.

**Cost.** One more command. It needs an old validator that still runs, so for a cluster that is gone `--trust` remains.

**Test.** `HandoverTest.anAuditOfTheHandoverProvesWhatTheNextClusterInherits`, `AuditTest.aQuorumThatHandsOverOtherBalancesThanItsLogGivesIsCaught`.
