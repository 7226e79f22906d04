# One auction's idle tables caused `no_room` in another

**Found by** the model developer who brought the heap under one budget.

**How it showed.** In a test, a small heap counted as full while a sixth of the lanes was free.

**Cause.** A table's pages left the heap only when that table grew, because only its own thread could touch them. An auction with no new bids kept them all.

**Fix.** Past three quarters of the budget, `HeapSpace` moves 64 pages of any tables at each heartbeat. A write to `PagedRows` now takes its lock, so that it cannot go to a page that has just been copied. Reads take none.

**Cost.** One uncontended lock for each word that is written, on the bid path and in the tally.

**Test.** `IdleTablesTest`.

**Later.** The lock went again: [a table's owner now says when it is at rest](../one-table.md), and only then do its pages move.
