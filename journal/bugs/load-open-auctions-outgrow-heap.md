# With eight auctions open, validators ran out of memory at a quarter of their limit

**Found by** an independent model tester of load.

**How it showed.** Heaps of 512 MB were said to hold 1,090,519 entries. With 40,000 accounts bidding once in each of eight auctions, they were full at 240,000.

**Cause.** The budget took an entry's tables to be 400 bytes. It knew nothing of what each account costs in each auction, or of the unused parts of some 25 tables' slabs, so no row had moved out when the heap was full.

**Fix.** Every table counts its slabs in `HeapSpace` as it takes and frees them. Batches, combinations, accounts, lots and the room's records are added at fixed sizes. These steps follow from that sum,
as parts of the heap past its working memory. All but the last are also taken while old objects really fill 85% of the heap.

| from | step |
| --- | --- |
| 55%, with the entries | the oldest entries are left on disk |
| 65% | rows move to mapped files |
| 68% | the caches shrink to a quarter |
| 75% | new hash cells go to mapped files |
| 90% | bids are refused as `no_room`, and withdrawals go on |

The collector's figure refuses nothing, because it includes garbage, and a wrong refusal in the rush loses a bid.

**What failed.** Counting the slabs made the script pass. But two validators of 512 MB that were filled in eight auctions, and then had every bid withdrawn, still ran out of memory, and did so again once
the combinations and the room were counted. A heap dump showed 110 MB of cells, 40 MB of rows in tables that no longer grew, and 39 MB of receipts' trees, which were bounded only by their number.
With the steps at 68% and 75%, the same run took 999,366 bids and their withdrawals with 343 MB in use, restarted, settled all eight within 30 s of the close, and refilled a new disk.

**Cost.** A search of the cells now goes through a `LongBuffer`, as the rows do. That is on a bid's path, and was not measured. Clients' connections give way to the counted bytes, so a shard of 3 to 6 million entries has room for fewer than before.

**Tests.** `HeapSpaceTest` holds the count against the arrays that a table can reach, and tries each step. `FullHeapTest` has the refusal.
