# Keys could not be backed up while the data disk failed

**Found by** an independent model tester of the node, before the fault was released.

**How it showed.** With I/O errors on the data folder, `validator backup` exited with 1, though the keys were on a sound disk.

**Cause.** Reading the config checks that the keys are outside the data folder. That check had begun to resolve links, and so to need the data disk.

**Fix.** `backup` reads the config without the check. So does `doctor`, which makes it a part of its `disk` check and goes on with the others.
The commands that use the data folder check as before.

**Cost.** None.

**Test.** `AdministratorTest.keysAreBackedUpWhileTheDataFolderCannotBeLookedAt`.
