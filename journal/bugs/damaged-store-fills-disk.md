# A damaged store kept the room that its refill needed

**Found by** an independent model tester of the operator's tools.

**How it showed.** A store of 129 MB on a disk of 240 MB lost its `CURRENT` file. The process set it aside and began a new one, and then failed with "No space left on device" at every start.

**Cause.** The whole damaged store stayed on the same disk, and the new one's write-ahead log grew to its full size at once.

**Fix.** Once recovery has ended, the process deletes a damaged store unless the disk has room for as much again and 1 GiB. The log grows only after that.

**Rejected.** Deleting it at the start would let a false alarm at many validators destroy every copy. Recovery ends only if 8 peers still have their disks, so with 14 such alarms nothing is deleted.

**Cost.** On such a disk, nothing is left to examine afterwards. The new store needs some megabytes until recovery has ended.

**Test.** `StoreTest.aDamagedStoreRefillsInLittleMoreThanTheRoomThatItHad`. It now states the free room, and also checks that a roomy disk keeps both.
`ArchivesTest` has a process do it.
