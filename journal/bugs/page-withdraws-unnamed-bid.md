# The desk's page withdrew a bid that its file did not name

**Found by** an independent model tester of the clients.

**How it showed.** A withdrawal file named a reference that was gone, and another bid had its line. The preview passed the row over, but sending withdrew that other bid.

**Cause.** The page confirms a withdrawal by the slot in each step's `from`. In a step that is passed over, that is the line's new bid.

**Fix.** None yet.

**Test.** `web/test/open-bugs.test.ts`, which is expected to fail.
