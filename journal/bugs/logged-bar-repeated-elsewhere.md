# A bar that had missed a close exited with 0 on another machine

**Found by** an independent model tester of the promises.

**How it showed.** A suspension or a revocation was given before a close, and logged after it. Its repeat on another machine named that close, and exited with 0.

**Cause.** Only the first machine's note had the first attempt's date.

**Fix.** A repeat also asks the ledger for the date of the bar that stands, and answers from the earlier one. An attempt that reached no validator [stays unknown elsewhere](../one-path-for-orders.md#one-intent-one-order).

**Cost.** One more read for a repeat, which now exits with 1 for as long as the ledger remembers the bar.

**Tests.** `SentDraftsTest.aRevocationNamesWhatItReachedAndFailsIfItMissedAClose`, and `MissedBarElsewhereTest` for what is left.
