# A validator on a new disk ran out of memory at every start

**Found by** an independent model tester of storage.

**How it showed.** A validator with 700 MB of heap carried a day of 1.33 million bids. With its data folder emptied, it exited three times of three while it refilled that day. The script's small size did not show it here.

**Cause.** The budget weighed only running auctions. One that was being refilled kept its entries and rows on the heap as if that were empty.

**Fix.** Tables [count their own bytes](load-open-auctions-outgrow-heap.md), whoever makes them.

That alone still gave one crash in the first run, and 19 full collections in the second. A refill fills its tables within seconds, and entries left the heap only after the next sync, though they had long been on disk.
`HeapSpace` now knows which are synced, and lets those go at once.

**Cost.** A large refill reads some entries back from the disk, as the day itself did.

**Tests.** `SmallHeapTest.anAuctionThatItRefillsKeepsNoMoreEntriesOnTheHeapThanOnTheDay`, and `HeapSpaceTest.aBatchThatIsOnDiskLeavesAtOnceAndOneThatMayNotBeWaitsForTheSync`.
