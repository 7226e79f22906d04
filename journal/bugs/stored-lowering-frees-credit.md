# A lowering with no receipt freed credit for a further step

**Found by** an independent model tester of the clients.

**How it showed.** A step was lowered while the trader's line was down. The next command sent a further step that fitted only beside the lower one, and two confirmed bids became `unfunded`.

**Cause.** `Holdings.exposureRises` adds new bids to the lines' last words, whether or not those have receipts.

**Fix.** A lot's exposure is now the worst over every entry that may prove to be its line's last, new ones included. Taking the greater of the confirmed and the hoped-for curve would still have missed
a raise that arrives beside a lowering that does not.

**Cost.** A file that lowers one step to pay for raising another on the same lot needs funds for both, as it did across lots. A book does not.

**Test.** `UnmeantBidsTest.aLoweringWithNoReceiptFreesNoCreditForAFurtherStep`.
