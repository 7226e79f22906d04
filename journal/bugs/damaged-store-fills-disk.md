# A damaged store keeps the room that its refill needs

**Found by** an independent model tester of the operator's tools. It is not fixed.

A store of 129 MB on a disk of 240 MB lost its `CURRENT` file. The process set it aside and began a new one, and then failed with "No space left on device" at every start.
The manual says to delete the damaged folder once the process is ready, and the error does not name that folder.

## The cause

`DataFolder.setAside` keeps the whole store on the same disk, so a disk that is over half full cannot refill unaided.

## The test

`StoreTest.aDamagedStoreRefillsInLittleMoreThanTheRoomThatItHad`, which is expected to fail. It counts bytes, since a small file system would take root.

Deleting the damaged store would pass it, but a false alarm at many validators at once would then destroy every copy.
