# A paused command blocked every change from its folder

**Found by** an independent model tester of traders' machines.

**How it showed.** One command was stopped as by Ctrl-Z while it sealed. A withdrawal from the same folder then hung past the close, and its bid was charged.

**Cause.** The kernel keeps a stopped process's file lock, and `FolderLock` waited without limit.

**Fix.** The holder writes a pulse into the lock's file ten times a second. After 2 s without one, others go on without the lock. The two processes are then like two machines, whose instructions are ordered by their dates.
A failed write to an outbox is now cut off only if nothing of another process follows it.

A plain time limit was not chosen. Sealing a large file takes longer than a withdrawal should wait for a dead stop, so either live commands would overspend together, or the withdrawal would fail.

**Cost.** One small write for each turn. A command that resumes can overspend together with one that went on, and then says so.

**Test.** `FolderLockTest`.
