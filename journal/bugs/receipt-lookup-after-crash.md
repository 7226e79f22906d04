# After a validator crashed, nobody gave the receipts of its last batch by slot

**Found by** an independent model tester with a load script and random faults.

**How it showed.** Until the close, every other validator answered `pending` for an acknowledged bid.

**Cause.** Slots were found only in firm batches. A batch has receipts before it is firm, and becomes firm only by its owner's next one.

**Fix.** When the book holds the deposits of a stalled batch, it also notes where its slots are. That place is used only until the cut, which may leave the batch out, and a firm batch replaces it.

**Retest.** The tester's script, and a later one that first asks after 12 s, pass on real processes. Copies were used that send ten bids before each attempt: a lane that has only known the slow link
never gives the quick receipt that their set-up needs.

**Test.** `TimelyReceiptsTest.theLastBatchOfAnOwnerThatDiedIsFoundByItsSlots`.
