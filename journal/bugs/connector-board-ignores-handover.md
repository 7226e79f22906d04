# A running board did not follow a handover

**Found by** an independent model tester of the connectors.

**How it showed.** A board that ran during a handover went on showing the old cluster.

**Cause.** [The same as for a board that starts later](ops-board-ignores-handover.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `theBoardFollowsAndKeepsTheProof` in `FollowingHandoversTest`.
