# Archiving beside the wrong process replaced a shard's only archive

Found by an independent model tester of the administrator's tools.

**How it showed.** A config for shard 0 named shard 1's running store. `archive` wrote shard 1's bids over shard 0's file, under shard 0's name, and exited with 0.

**Cause.** The owner was checked as a part of opening a store, and a running one is not opened. The file in the way was compared with
the config's word, and so passed.

**Fix.** `DataFolder.borrow` is now a command's only way to a running store, and checks the owner that the store itself names. It cost one read.

**Test.** `ArchivesTest.anotherProcessesRunningStoreIsRefusedAndTheArchiveStays`.
