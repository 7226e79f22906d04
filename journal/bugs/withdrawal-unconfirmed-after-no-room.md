# After a file met `no_room`, withdrawals were slow and unconfirmed

**Found by** an independent model tester who tried to keep a trader from withdrawing.

**How it showed.** Four validators had heaps of 230 MB. `bid send` gave 130,000 rows, of which about 50,000 found no room. Each later withdrawal from that folder took 36 to 46 s and exited with 3,
saying that too few validators had answered. Books took about 90 s. All of them acted.

**Cause.** Every read asked for the receipt of each entry that had none, 256 at a time. A validator holds a question about an unknown slot until its book has caught up, which it checks at most every 100 ms.
A large file that was stored in an outage would have done the same.

**Fix.** If more than 256 of the folder's own entries are in doubt, the read first searches as if it did not know them. A quorum shows every entry that has a receipt, so only those that it shows are asked about.
Asking in parallel was rejected, since a validator answers at once beyond its waiting room, and may then miss a receipt that is a moment old.

**Cost.** One more search in each such read, which downloads once those that did arrive. A liar that kept the refused entries can show them, and so bring back the delay.
The tester's withdrawals now take 6 s on busy cores, and exit with 0.

**Tests.** `GettingOutTest.aWithdrawalDoesNotAskAboutEachRowThatFoundNoRoom`, which counted 64 questions before, and `amongManyRowsInDoubtItFindsTheReceiptOfOneThatArrivedLate`.
