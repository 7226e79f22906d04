# On a full disk `bid list` showed nothing

**Found by** an independent model tester of the command line and the client.

**How it showed.** It printed only "No space left on device".

**Cause.** It fell back on the stored states after trouble with the cluster, and not after a failed write.

**Fix.** It lists them, says that the news could not be stored, and exits with 3.

**Test.** `OldCopyTest.aFolderThatCannotBeWrittenStillListsItsBids`.
