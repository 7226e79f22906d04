# A lowering with no receipt freed credit for a further step

**Found by** an independent model tester of the clients.

**How it showed.** A step was lowered while the trader's line was down. The next command sent a further step that fitted only beside the lower one, and two confirmed bids became `unfunded`.

**Cause.** `Holdings.exposureRises` adds new bids to the lines' last words, whether or not those have receipts.

**Fix.** None yet.

**Test.** `UnmeantBidsTest.aLoweringWithNoReceiptFreesNoCreditForAFurtherStep`, which is expected to fail.
