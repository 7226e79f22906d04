# A client of 1.2.0 paid a price that it had lowered

Known from the work on [revisions](revisions.md), and shown on real processes by an independent model tester of the clients.

**How it showed.** 1.2.0's command line lowered a bid to 1,500, and from a restored folder to 900. Both had receipts, and it paid 1,500.

**Cause.** That release seals no revisions, so the second change is void. It takes any receipt for success.

**Fix.** A validator takes a change with no revision only if the bid has no other change. It first waits until its book has every
entry with a receipt (`UnrevisedChanges`), since it could be behind. The reason given is `too_many_bids`: 1.2.0 cannot decode a new one,
and would then lose the answers to the request's other entries.

Letting the last such change stand in the tally would have given the trader the 900. But whoever holds back an earlier change could then revive it.

**Cost.** Each change from a client of 1.2.0 waits a round trip longer, and as long as its validator is behind with its checks. A
dishonest validator can still put one in its own lane.

**Test.** `RefusalsTest.aSecondChangeWithoutARevisionGetsNoReceiptEvenWhereTheFirstIsYetToCome`.
