# A damaged store was deleted though no refill needed its room

**Found by** an independent model tester of the operator's tools, by reading.

**How it showed.** A damaged store that had been kept for examination went at a later, ordinary start, once the disk had less free room than it took and 1 GiB. The refill itself can bring the disk to that.

**Cause.** [The room was judged](damaged-store-fills-disk.md) at every start.

**Fix.** It is judged only at a start whose store has yet to get back what it held.

**Cost.** A process that dies in the moment between the end of that recovery and the deletion leaves the folder to its administrator.

**Test.** `ArchivesTest.aProcessThatHasRecoveredDeletesADamagedStoreOnlyIfARefillNeedsItsRoom`. It replaces one that expected the deletion beside a whole store.
