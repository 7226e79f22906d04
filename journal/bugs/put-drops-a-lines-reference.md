# A put from a folder that has not read drops a line's reference

**Found by** an independent model tester of the clients.

**How it showed.** A second machine gave `bid put` with the 32 digits of the step `peak` as its line. The step lost its reference, and `bid withdraw peak` said that it was gone while it stood.

**Cause.** `Rows.keptName` takes the mark from the folder's words on the line, and a direct instruction reads none.

**Test.** `SecondMachineTest.aPutOnALineThatFollowsFromAReferenceKeepsThat`, which is expected to fail.
