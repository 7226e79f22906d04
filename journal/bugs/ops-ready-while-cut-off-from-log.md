# `/health/ready` was 200 in a shard that was cut off from the log

**Found by** an independent model tester of the operator's tools.

**How it showed.** With the second shard's peer ports parted from the first's, its processes said that they were ready, though their log was behind and no trader could bid there.

**Cause.** Readiness looked only at the process's own shard.

**Fix.** A process confirms its log every 2 s, just as a trader's read does. It is ready only if that has succeeded in the last 10 s. `doctor`, `exchange ready` and the metric `gavel_ready` follow.

**Rejected.** Going by `unreachedShards` would call a process unready whenever its own validator's first process is down, although another's serves it.

**Cost.** A question to the first shard every 2 s from each process, and up to half a second more until a process is ready.

**Test.** `aShardThatIsCutOffFromTheFirstIsNotReady` in `ReadinessTest`. It used to call a whole shard ready once one process was connected, though the others could answer no trader.
