# A handover to a cluster on 4.0.0 left no cluster with the accounts

**Found by** an independent model tester of the operator's tools, soon after [editions](../editions.md) were added. No release had it.

**How it showed.** The old cluster had adopted the new rules, and ended its log. The next one, on 4.0.0, could not read that state and logged a refusal. Once upgraded, it replayed that order as accepted, and stopped at every start.

**Cause.** A ledger under the old rules took the new ones from the state that it inherited. That was guarded where 5.0.0 takes orders, but 4.0.0 can decode this order and had no such guard. The raised limit on a state's pages had the same fault.

**Fix.** Under the old rules a ledger refuses both, as 4.0.0 does. `hand-over` asks both clusters for their rules before it ends the old log.

**Cost.** A successor that 4.0.0 made needs all its validators upgraded, or the week's wait. If the old cluster adopts the rules between that question and its last block, the command must be repeated once the successor has them.

**Tests.** `UnupgradedHeirTest`, `AdoptionTest.aSuccessorRefusesTheNewStateAsTheOldReleaseDoesUntilItHasTheRules` and `RollingUpgradeTest.theLogDoesNotEndWhileTheNextClusterLacksItsRules`.
