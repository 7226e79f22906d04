# A suspension that missed a close exits with 0, if its repeat follows a handover

**Found by** an independent model tester of the operator's tools.

**How it showed.** A machine that has only the old cluster file gives `suspend` while nothing answers. The account wins. The repeat on that machine exits with 0, and says only that it came after the close.

**Cause.** `BarOrders.Barring.bar` deletes the note of the first attempt at any refusal but `too_old`. That includes the old cluster's `handed_over`, after which the command starts again at the successor.

**Fix.** A refusal deletes only a note that the same attempt wrote. That also covers a repeat with a mistyped key, which `MissedBarTest` shows.

**Test.** `MissedBarAfterHandoverTest`.
