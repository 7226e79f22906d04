# A withdrawal that missed the close freed a winning bid's deposit

**Found by** an independent model tester of the cluster's money and orders.

**How it showed.** The validators split in two just as a withdrawal reached them, and stayed so past the close. While another shard held up the settlement, `account show` gave all the money as free and none as held,
with exit 0. The bid then won and was charged.

**Cause.** `Allotment.admit` counts an entry of the validator's own lane as certain before it has a vote, and the cut does not undo that. The client's copies had put the withdrawal in several lanes.

**Fix.** A validator enters its own changes, withdrawals and commits as doubts, as it does those of a stalled lane. They free nothing until their batch is firm.

**Cost.** The validator that took a withdrawal frees its deposit a round later, when the others do. A bid that needs that money meanwhile is told `busy`, and its client sends it again.

**Test.** `MissedWithdrawalTest`.
