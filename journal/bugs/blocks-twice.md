# A process fetched a block that its parent had already sent

**Found by** `ShardCostsTest`, which passed or failed with any change of timing. It was mended in ca5da4b and def4d9a, and both were reverted with an unrelated fix.

**Cause.** A process asked for a block as soon as a peer's status showed it.

**Fix.** The same two changes. If its last block came from its parent, a process leaves a gap of one block to the log's next tick. When they were first
made, the busiest of 3 validators in 28 shards moved 850 kB without them. Not asking while a block is being verified gave 725, and leaving the gap gave 631.
Leaving it always delayed every block of a process whose parent is down.

**Cost.** When a parent fails, one block reaches its child up to 100 ms later. This has not run on separate machines.

**Test.** `FollowingTest.aProcessThatItsParentFeedsDoesNotFetchTheNextBlockAtAPeersWord`, which the first fix lacked.
