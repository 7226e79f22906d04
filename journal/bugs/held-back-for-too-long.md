# A client held back for longer than the crowd needed

**Found by** an independent model tester of [the budget](../one-budget.md) and [the pace of reads](../pace-of-reads.md), by reading and in the simulator. None was shown on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| With six sitters and an outage that ended 1.5 s before the close, a crowd missed 30 bids. The policy before the budget missed none. | A refusal from the outage kept copies from an honest validator for 2 s, and for up to 5 s while a dial was being paid for. | Open. |
| While an order waited for a quorum, each liar's 503 cost it up to 2.4 s. | Its pauses between rounds stayed short, and those within a round doubled. | One rule gives both. |
| A client's first rationed dial at a close waited up to 4 s. | It remembered a dial that it had held back at the close before. | Open. |

**Tried for the first.** If refusing a bid that is about 2 s old holds no copy back, `sit6+blip6500` misses 6, in one run. Freeing every bid that is over 2 s old left 20, and disregarding every word of a wait over 2 s left 5.

**Tests.** `HeldBackTest`, and the marked `CrowdTest.sittersCostNoBidAfterAnOutageThatEndsJustBeforeTheClose`.
