# A minority gave an older namesake's settlement as the latest

**Found by** an independent model tester of the cluster's money and orders.

**How it showed.** Two of six validators were cut off while a name was listed again and settled. A machine that reached only those got the older settlement, rows, results and winnings, with exit 0.
A readmitted trader was told that it was suspended, with exit 1.

**Cause.** `AuctionOption` resolves a name without asking whether the answer had a quorum. `Reply` doubts a 404 that has none, but not a 403.

**Fix.** [That of `exchange cancel`](record-cancel-exits-0-and-auction-sells.md) covers both.

**Cost.** The same.

**Test.** `StaleMinorityTest`.
