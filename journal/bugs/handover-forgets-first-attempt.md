# A suspension that missed a close exits with 0, if its repeat follows a handover

**Found by** an independent model tester of the operator's tools. It is not fixed.

**How it shows.** A machine that has only the old cluster file gives `suspend` while nothing answers. The account wins. The repeat on that machine exits with 0, and says only that it came after the close.

**Cause.** `BarOrders.Barring.bar` deletes the note of the first attempt at any refusal but `too_old`. That includes the old cluster's `handed_over`, after which the command starts again at the successor.

**Test.** `MissedBarAfterHandoverTest`, which is expected to fail.
