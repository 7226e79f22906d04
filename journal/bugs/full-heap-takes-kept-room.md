# The heap's budget takes the room that is kept for allowances

**Found by** an independent model tester of the validators' fixes.

**How it showed.** Heaps of 260 MB were said to hold 454,382 entries. 400 accounts set books of 180,000 rows in one auction, and placed 45,000 single bids in seven others.
An account with an allowance of 1,000 then got `no_room` for its first bid. 4.0.0 takes that bid.

**Cause,** by reading. `Allotment` refuses every bid and change once [the budget](load-open-auctions-outgrow-heap.md) is 90% used, before it looks at kept room. Rows leave the heap only as their own table grows.
So an idle auction keeps about two thirds of the budget, and the batches of others use the rest while the lanes still have room.

**Fix, in part.** The budget no longer refuses an entry that goes into an allowance's room. Those have only the last tenth of the heap, and nothing has run with allowances large enough to fill it.
Other accounts are still refused early.

**Tests.** `FullHeapTest.anAccountWithAnAllowanceStillHasItsRoom`, and `IdleTablesTest`, which is expected to fail.
