# A liar's unchecked commands were counted by number and not by size

**Found by** the model that fixed the exchange's orders, by reading.

**How it showed.** Only in memory. While the workers were busy, each process of a liar could have 64 commands of up to 32 MiB waiting for their check, which is 2 GB.
The same went for 8 pages of blocks and 2 proposals.

**Cause.** `PeerJobs` counted jobs, and for each process, though one validator can speak for every shard.

**Fix.** It also counts bytes, for each validator. Once 4 MiB wait, the next message is dropped, and the log's resends and fetches bring it again.
A message is measured only if another comes while it waits, since that takes an encoding on the core thread.

**Test.** `PoolTest.onlyAFewMegabytesOfAValidatorsCommandsWaitForTheirCheck`. It fails with the fix taken out.
