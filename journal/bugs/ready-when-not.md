# `exchange ready` and `doctor` passed what was not ready

**Found by** independent model testers of the operator's tools.

**How it showed.** `exchange ready` counted a refilling validator as a spare, and passed a shard that a firewall had cut off from the first, so that no result came. `doctor` exited with 0 for a process that heard no peer.

**Cause.** `exchange ready` went by the votes alone. `doctor` counted the peers that answered its own probes. Nothing looked across shards.

**Fix.** `exchange ready` takes each process's state from its health. A process of a further shard pings its validator's processes in the first shard and in the one above, and both commands
fail a shard in which no process reaches one of them. `doctor` fails a process that hears no quorum.

**Cost.** A ping every 2 s from each process of a further shard.

**Test.** `ReadinessTest`.
