# `doctor` hung with the disk that it was checking

**Found by** an independent model tester of [the fix for hung disks](hung-disk-looks-ready.md).

**How it showed.** With every sync under the data folder stalled, `doctor` printed nothing.

**Cause.** It timed its own synced writes with no limit, and prints only at its end.

**Fix.** The check runs on a thread of its own, and fails after 10 s.

**Cost.** A check that is left behind may leave a small `doctor….tmp` in the data folder.

**Test.** `HungDiskTest`.
