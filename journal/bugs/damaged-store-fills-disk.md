# A damaged store keeps the room that its refill needs

**Found by** an independent model tester of the operator's tools. It is not fixed.

A store of 129 MB on a disk of 240 MB lost its `CURRENT` file. The process set it aside and began a new one, and then failed with "No space left on device" at every start.
The manual says to delete the damaged folder once the process is ready, and the error does not name that folder.

## The cause

`DataFolder.setAside` keeps the whole store on the same disk, so a disk that is over half full cannot refill unaided.

## The test

There is none, since showing it takes a small file system, and so root.
