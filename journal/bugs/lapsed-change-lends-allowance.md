# A conditional change that had lapsed let a new bid past the allowance

**Found by** an independent model tester with a checker of recorded requests.

**How it showed.** With an allowance of 2, an account placed a bid and withdrew it. It sent a conditional change, which lapsed, and then a new bid on that line. That got a receipt, and its deposit was held.

**Cause.** `Book` took any waiting entry that is a bid for one that can be changed, unless it was a row of an uncommitted set. It did not ask whether a conditional change may still stand.

**Fix.** A single bid over a conditional change is judged like one over such a row: by what the line may really hold. A withdrawal keeps its room, and a set's member is judged with its commit.

**What is left.** The same tester then made the withdrawal conditional too. `Book` [cannot tell](outage-prices-hold-the-largest-deposit.md) what such a line comes to, so it holds the largest deposit, and takes a bid up to that for a change.
Twice the allowance still bounds it. To call it a new bid would stop a trader at its allowance from lowering a price that does stand, so that was not built.

**Tests.** `CommitsTest.norIsOneOverAConditionalChangeThatHasLapsed`, whose first case failed before. `norIfItHasLapsedForAConditionalWithdrawal` is expected to fail.

**Since 6.0.0** [new listings](../dated-entries.md) take no conditional change. The marked test became `CommitsTest.conditionalChangesOpenNoWayPastTheAllowance`.
