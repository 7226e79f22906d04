# What secrecy leaves out

**Found by** [a model's review of secrecy](../secrecy-review.md). Nothing was built for these. [A cancelled auction's limit](cancellation-limits.md) has its own file.

| limit | why it stays |
| --- | --- |
| Against 13 liars, secrecy ends by the fastest honest clock | That validator sees just what it would at the true close with the other seven down, when it must give its share. No rule can tell the two apart |
| 14 key shares open old auctions too | It takes the threshold. A new key needs a ceremony, which a handover holds |
| Validators see deposits, which bound amounts | They must hold a deposit against the funds before the close. To hide it would need proofs about sealed sums, which is a new design |
| The exchange knows the reserves | It sets them |
| A receipt counts the earlier entries in its lane | That is its rank, which decides ties. It says nothing of an amount |

**Test.** `SecrecyTest` ends by showing the first: one honest clock is set ahead, and the 13 open the bid.
