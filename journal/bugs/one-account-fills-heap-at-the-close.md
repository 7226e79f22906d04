# One account's marks filled every validator's heap at the close

**Found by** an independent model tester, who saw 1,066,000 marked withdrawals on one lot take 6 to 8 s in the tally. The fixer then tried the manual's allowance.

**How it showed.** Two validators had the default heap of 2,800 MiB. An account with one euro and an allowance of 2,500,000 placed that many bids on one lot, two of them with one mark.
It withdrew each, and a million other lines. Just after the close a validator exited with `OutOfMemoryError`.

**Cause.** A key's lines on a lot are judged together once two share a mark. `LotHistory` and `Scopes` made about ten objects for each of those entries, and four for each sweep.
The heap's budget knew of none. `FloodCostTest` counts branches, which were linear.

**Fix.** `LotHistory` keeps numbers in flat tables, and reads an entry from the register when it needs it. Past 4 MB a table goes on in mapped files. Sweeps are sorted slots.
Long lines are sorted by digits first, since every comparison waited for memory. No rule changed: the old and the new code gave the same fates on 500,000 random histories, with and without a trader's doubts.

**Weighed and dropped.** A limit at admission does not bind a liar's lane, and one in the tally would void bids that have receipts. Judging only the lines that share marks together does not help, since a sender can chain them all.

**Cost.** About 100 bytes of mapped files for each entry of such a lot, while it is judged. Sorting still takes up to about 25 bytes of heap for each, for a moment.

**Tests.** `FloodHeapTest` judges 300,000 such entries with 30 MB of heap free, where the old code ran out. `IntSortTest` counts comparisons.
