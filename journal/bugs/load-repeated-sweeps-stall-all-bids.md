# One request of withdrawals stopped every validator for 9 s

**Found by** an independent model tester of load.

**How it showed.** An account set a book of 200,000 rows on one lot, and withdrew the lot 512 times in one request. All 49 bids that another account sent after that missed the close.

The cause, the fix and the test are those of [market-sweeps-freeze-the-close](market-sweeps-freeze-the-close.md).
