# Withdrawals with one hash code stalled every validator

**Found by** an independent model tester under load.

**How it showed.** An account with one cent withdrew 23,000 slots that did not exist, all with the same Java hash code. Honest bids
missed the close, and results took 30 to 95 s.

**Cause.** `Book` and `Standings` kept changes in hash maps, by a record of the account and the named slot. `HashMap` turns a long bin into
a tree, but can search it only if the keys are `Comparable`. These were not.

**Fix.** Every key that a sender chooses has an order, or goes into a salted `SlotTable`. All maps and sets of the validator were read for it:

| where | who chooses | |
| --- | --- | --- |
| `Book`, `Standings` | a bidder, the slot that a change names | fixed |
| `VoteCollector` | a liar, the batches in its votes. Six could keep 6,000 in one bin and renew them all the time | `BatchId` is ordered |
| `Suspects`, `RoundRobin` | a client with many connections, the account that it names | `Source` is ordered |
| `Register`'s keys | a liar, the key of a badly signed entry. `SlotTable.hash` read only half of a key, so its salt was no help | it mixes all four words |
| keys that are a `Digest`, `VerifyingKey`, `LaneId`, `ChunkId`, string or number | anyone | already ordered |
| the opening's inbox, recent verdicts, bases, a tick's acks, the client's verdicts | a peer | bounded to a few thousand or fewer |

A salted `Digest.hashCode` would have been one change, but the order of iteration would then differ between runs, and a seed would not replay.

**Cost.** Three more mixing steps for each slot.

**Test.** `ChosenKeysTest`. It checks the keys' order and the hash's spread, since a test of the time taken could fail on a slow machine.
