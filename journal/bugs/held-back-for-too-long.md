# A client held back for longer than the crowd needed

**Found by** an independent model tester of [the budget](../one-budget.md) and [the pace of reads](../pace-of-reads.md), by reading and in the simulator. None was shown on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| With six sitters and an outage that ended 1.5 s before the close, a crowd missed 30 bids. The policy before the budget missed none. | A refusal from the outage kept copies from an honest validator for 2 s, and for up to 5 s while a dial was being paid for. | Refusing a bid that is about 2 s old holds no copy back, since `Outage` sets the pace then. |
| While an order waited for a quorum, each liar's 503 cost it up to 2.4 s. | Its pauses between rounds stayed short, and those within a round doubled. | One rule gives both. |
| A client's first rationed dial at a close waited up to 4 s. | It remembered a dial that it had held back at the close before. | It forgets that after 30 s. |

**The first is mended only in part.** That day, `sit6+blip6500`, still misses 6, which is one run. Freeing every bid that is over 2 s old left 20, and disregarding every word of a wait over 2 s left 5.

**Cost.** In a cluster whose waits are over 2 s, each client's oldest bid again sends copies at the pace of `Outage`.

**Tests.** `HeldBackTest`, and the marked `CrowdTest.sittersCostNoBidAfterAnOutageThatEndsJustBeforeTheClose`.
