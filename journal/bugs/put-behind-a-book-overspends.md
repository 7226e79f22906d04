# A put behind the folder's own book overspent

**Found by** an independent model tester of direct instructions.

**How it showed.** With 1,000 of funds and 900 on north, a program gave a book of 800 on south, and at once put 850 on north. Both were saved, and south ended unfunded.

**Cause.** The put was judged by its rise over the present bids, which was none. Books without a commit were asked about only for a rise.

**Fix.** `Funds.judge` compares totals, with and without each book in doubt. [The design](../funds-on-totals.md) has the rule.

**Cost.** While a whole book is in doubt, every put with an amount takes time in proportion to that book.

**Test.** `LoneFolderFundsTest`.
