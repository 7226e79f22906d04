# Disks that are replaced faster than they refill stop the shard

**Found by** a model's check of the promises, and shown on real processes by an independent model tester of the operator's tools.

**How it showed.** Three of four disks were replaced with no wait for `/health/ready`. All four processes ran, one disk was whole, and no result came.

**Cause.** A process that starts needs n-q+1 whole peers, and there was one.

**Why it has no safe fix.** Take two runs. In one, nothing happened that the fourth validator missed. In the other it was cut off for a moment, in which the other three gave a
receipt, or logged a block, and then lost their disks. Every disk and every message that is left is the same in both. A rule that finishes the first run therefore finishes the
second, with a result that lacks an acknowledged bid, or with a second block at one height. n-q+1 is the least number that meets every quorum. So the shard waits, and goes on if
enough of the old disks are put back.

**The store's other untried faults** were tried on real processes at the same time: a sync that fails after its write, a write that fails, and a start on a full disk.
Each time the process exited with 1 and moved nothing, and the auction later settled with every acknowledged bid.

**Test.** `TooManyDisksTest` is expected to fail.
