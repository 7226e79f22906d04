# A running program cannot resend under a key that its folder has gained

**Found by** [the oracle](../oracle.md), in memory.

**How it showed.** After a revocation, a command stored a bid under the new key. A running program's resend then threw, saying that the key was not in the folder.

**Cause.** Only a read loaded the keys again, and a resend needs none.

**Fix.** A key that is missing is looked for once more.

**Test.** `VoidedChangesTest.aRunningProgramResendsWithAKeyThatItsFolderHasGained`.
