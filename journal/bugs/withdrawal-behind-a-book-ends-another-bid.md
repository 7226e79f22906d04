# A withdrawal behind a book was confirmed, and ended another bid

**Found by** independent model testers of the desk's API and of the page.

**How it showed.** A book moved the bid `peak` from line 1 to line 2. A withdrawal of `peak` that came before the commit ended line 1, was confirmed, and `peak` was charged. The page did the same behind another machine's book, in 6 of 22 tries.

**Cause.** A book's turn ended when its rows were stored. And an entry names only a line, so any earlier book that lands later can change what it ends.

**Fix.** What depends on the bids waits for its folder's book, and stops if that stays in doubt and would move the bid. Against other machines' books a change [states its lot's curve again](../one-order.md#a-change-and-its-bid).

**Cost.** An entry for each other bid on the lot, a sweep, and up to two round trips.

**Tests.** `OneOrderTest`, `MovedBidsTest`, `PairsTest`, and `desk-megawatts.test.ts` in a browser.
