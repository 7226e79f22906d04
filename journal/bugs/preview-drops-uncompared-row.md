# A preview left a row out as unchanged, on the folder's word alone

**Found by** an independent model tester of the desk.

**How it showed.** The other copy had raised a bid to 1,900. A standby desk, whose link stalled for 2 s, previewed a file with the old 1,000 as "Given before", and did not send that row.

**Cause.** A preview waits only a second for its comparison, and ignored how that ended.

**Fix.** A row is a repeat only after a whole comparison. Otherwise it is kept as a change, which compares again, and seals nothing if the amount does stand.

**Cost.** In an outage the preview calls every row a change.

**Test.** `ReturningCopyTest.aPreviewThatCouldNotBeComparedLeavesNoRowOutAsUnchanged`.
