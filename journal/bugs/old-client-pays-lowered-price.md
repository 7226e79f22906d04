# A client of 1.2.0 paid a price that it had lowered

Known from the work on [revisions](../revisions.md), and shown on real processes by an independent model tester of the clients.

**How it showed.** 1.2.0's command line lowered a bid to 1,500, and from a restored folder to 900. Both had receipts, and it paid 1,500.

**Cause.** That release seals no revisions, so the second change is void. It takes any receipt for success.

**Fix.** A validator takes a change with no revision only if the bid has no other change. It first waits until its book has every
entry with a receipt (`RivalChanges`), since it could be behind. The reason given is `too_many_bids`: 1.2.0 cannot decode a new one,
and would then lose the answers to the request's other entries.

Letting the last such change stand in the tally would have given the trader the 900. But whoever holds back an earlier change could then revive it.

**Cost.** Each change from a client of 1.2.0 waits a round trip longer, and as long as its validator is behind with its checks.

**What has no fix.** A dishonest validator can still put a second change in its own lane. Two changes of 1.2.0 to one slot say nothing of their order, and that client
takes any receipt for success. So each place where it could be stopped fails:

| where | why not |
| --- | --- |
| the tally | it sees the same cut whether the trader's later change was stamped second, or first while a liar held back the earlier. Any rule is wrong in one of the two |
| the voters, for a second change | two changes in two lanes can each have been voted for first by half of them. Both lanes would stop for good, honest ones too |
| the voters, for every change with no revision | clients of 1.2.0 could no longer withdraw at all |

A later client has revisions, and compares its folder.

**Test.** `RefusalsTest.aSecondChangeWithoutARevisionGetsNoReceiptEvenWhereTheFirstIsYetToCome`. `RulesTest.theLaterOfTwoChangesWithoutRevisionsStands` is expected to fail.
