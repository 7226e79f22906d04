# An account that was enrolled during an opening killed every validator

Found by an independent model tester of the market.

**How it showed.** The exchange enrolled a trader between an auction's close entry and its settlement, and read the balances. The validator
that was asked exited, the client turned to the next, and all were gone in a second. One bid of that trader in another auction did the same.

**Cause.** Two, and either fix alone would have kept the cluster up.

- The close entry freezes an auction's `Bidders`, while account numbers come from the live ledger. Two callers knew that a number could be
  too high for the frozen list. `Deposits`, which is asked for every unsettled auction, did not.
- On readers' threads a bug failed its request. On the core's thread it ended the process, even in a read that changed nothing.

**Fix.** `Bidders` answers for every account: one that came later has no key and no funds there. That replaced the two callers' own checks.
A third check in `Deposits` would have left the trap for the next caller. The other frozen views were searched too. A key is looked up through
`Bidders.number`, which has the bound. An auction's lots and the cluster's shards never grow.

Every step of a route now fails only its own request. The five calls by which a route can change the core go through `Backend.change`, and a
fault there still stops the process, as one in taking entries does.

**Why 20,000 simulated days missed it.** They enrolled everyone before the first listing, and read no balance. On half of all days `Bustle` now gives an order
at each stage of each auction, and then asks a core what the routes ask it. With the old line put back, random days find the crash with no script, and that is now a planted bug.
Handovers are still not simulated. The first 150 such days failed twice, both times because the simulator's own model let a latecomer join an auction after its close entry.

**Cost.** One comparison for each look at an account.

**Tests.** `RefusalsTest.anAccountThatIsEnrolledWhileAnAuctionIsBeingOpenedHoldsNothingThere` and
`BodiesTest.aFaultInAReadFailsOnlyItsRequestAndOneInAChangeStopsTheCore`.
