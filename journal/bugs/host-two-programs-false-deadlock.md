# Two programs with two accounts met a false deadlock

**Found by** an independent model tester of traders' machines.

**How it showed.** Two processes each had a thread for each of two folders, and some sends threw "Resource deadlock avoided".

**Cause.** File locks belong to processes, so the kernel saw a cycle where no thread held two.

**Fix.** `FolderLock` polls with `tryLock`, for which the kernel looks for no cycle.

**Cost.** Up to a millisecond more when another process has the lock.

**Test.** `FolderLockTest.twoThatEachWaitForTheOthersFolderAreNoDeadlock`.
