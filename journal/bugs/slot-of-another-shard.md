# A shard called another shard's revealed slot `excluded`

**Found by** a model's [review of secrecy](../secrecy-review.md).

**How it showed.** `/fates` at the wrong shard said `excluded` of a bid that had won, and any number of that shard's validators agreed.

**Cause.** A slot is a hash. The question was the same bytes at the right shard and at a wrong one, and "not here" was given as "nowhere".

**Fix.** The question can name the shard that went into the slots' hashes, and the Java client's does. Any other shard answers 421. Without that, a process that lacks a slot
asks its own validator's other processes, whose word is as good as its own. It says `excluded` only if all lack the slot, 421 if one has it, and 503 if one is down or lacks its rows.
Anyone can ask, so these searches go one at a time, and callers take turns.

That left `Reader.fates`, which passed on whatever shard its caller named. It now asks every shard before it says `Excluded`. `Trader` has the entries, and asks only their shard through `Bidding.fates`.

**Options that lost.** Refusing a question that names no shard would leave released clients polling for good. Asking other validators would need seven answers from each shard.

**Cost.** In a cluster of several shards, a client of 2.0.0 learns `excluded` only from validators whose processes are all up.

`/receipts` does not have the fault: its refusals speak of the auction or the process, and are only advice.

**Test.** `SlotOfAnotherShardTest`, and `TallyingTest.aSlotIsInNoOtherShardOnlyOnceEachHasSaidSo`.
