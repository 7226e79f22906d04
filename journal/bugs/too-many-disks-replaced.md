# Disks that are replaced faster than they refill stop the shard

**Found by** a model's check of the promises, and shown on real processes by an independent model tester of the operator's tools.

**How it showed.** Three of four disks were replaced with no wait for `/health/ready`. All four processes ran, one disk was whole, and no result came.

**Cause.** A process that starts needs n-q+1 whole peers, and there was one.

**Why it has no safe fix.** Take two runs. In one, nothing happened that the fourth validator missed. In the other it was cut off for a moment, in which the other three gave a
receipt, or logged a block, and then lost their disks. Every disk and every message that is left is the same in both. A rule that finishes the first run therefore finishes the
second, with a result that lacks an acknowledged bid, or with a second block at one height. n-q+1 is the least number that meets every quorum. So the shard waits, and goes on if
enough of the old disks are put back.

**How many is too many.** The README once said "more than six", which is the bound for liars and empty disks together. The rule above does better when nobody lies.

| of 21, with a quorum of 14 | outcome |
| --- | --- |
| liars and unrefilled disks are 6 or fewer together | Every promise holds |
| no liar, and up to 13 disks are empty | 8 whole peers include one of every receipt's 14. The shard waits for them and loses no acknowledged bid |
| 14 are empty | A receipt may have been on those alone. The shard waits for good |
| 7 or more liars and empty disks together | The 8 that call themselves whole may include the liars, and miss a receipt |

The last row has a cure: an empty disk could wait for 14 whole peers, which include an honest holder beside 6 liars. It was not taken. With 7 validators down, one of the other 14 that lost its
disk could then never come back, and an auction that is safe to open would stay sealed. That case lies inside the fault model, and the one that it cures does not. Nor does it help against an old disk, which cannot show that it is old.

**The store's other untried faults** were tried on real processes at the same time: a sync that fails after its write, a write that fails, and a start on a full disk.
Each time the process exited with 1 and moved nothing, and the auction later settled with every acknowledged bid.

**Tests.** `TooManyDisksTest` has the second row, which passes, and the third, which is expected to fail.
