# The simulator expected shares of a bid for the wrong shard

**Found by** a model that ran seeds 1,001 to 1,240 before it landed another fix. No release has the fault, and the validators were right.

**How it showed.** Eight days with several shards broke `all-open-or-none`: nobody had shared a bid that a liar had put in another shard than its account's. Seeds 1 to 240 passed, so no test saw it.

**Cause.** Such a bid [is never opened](wrong-shard-bid-is-opened.md) under the rules of 5.0.0, and the simulator's model had not been given that rule.

**Fix.** The model bars a key outside its account's shard, by the accounts that its own books had at the first cut. It requires no shares of such a bid, and now also requires that nothing opens it. Under the older rules it asks for shares as before.

**Test.** `SimulationTest.aBidThatALiarPutsInTheWrongShardStaysSealed` replays one of those days.
