# A checkpoint between two cuts changed which bids get shares

**Found by** a model, while reading [the fix for bids in another shard](wrong-shard-bid-is-opened.md). It was shown in a test, and not on real processes. No release had it.

**How it showed.** One shard of an auction is cut, an account is enrolled, and another auction's settlement makes a checkpoint. A process or an auditor that starts there bars the new account's key in other shards, and one that
followed the log does not. With an entry of that key in a liar's lane, they would disagree on which bids get shares.

**Cause.** The count of accounts at the first cut was not in the snapshot. Restoring a cut took the count of that later moment.

**Fix.** The snapshot has the count, for an auction with a cut under the rules of 5.0.0. Other snapshots keep their bytes. The auction's other fields were read for the same fault: the rest are in the snapshot or follow from it.

**Test.** `BarsTest.aCheckpointBetweenTwoCutsBarsTheSameKeysInOtherShards`.
