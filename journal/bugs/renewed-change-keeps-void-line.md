# On a slow line after a revocation, a withdrawal says "withdrawn" and the bid stands

**Found by** an independent model tester of the trader's commands.

**How it showed.** After a revocation, a book put a reference on another line. A machine with slow answers withdrew that reference. It printed the void bid as withdrawn, and exited with 1 and no reason.

**Cause.** The first plan went by the folder. `Renewal` then held the name to the void bid's line, and kept the first step, which had no reason for being left out.

**Fix.** A reference is not held to a line, and a row that the second giving leaves out is told as that.

**Test.** `VoidedChangesTest.aChangeOnASlowLineFollowsItsReference`.
