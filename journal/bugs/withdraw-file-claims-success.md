# A file of withdrawals succeeded with no receipt

**Found by** an independent model tester of the command line and the client.

**How it showed.** From a restored folder and with no quorum, `bid withdraw --file` said "1 of 1 bid withdrawn" and exited with 0. The bid won.

**Cause.** The report was the state of the folder's own bid, which the other copy had replaced, and `replaced` was counted as withdrawn.

**Fix.** `Bids.Withdrawn` goes by each withdrawal's own receipt and comparison. The commands exit with 0 only for the one state that they aim at.

**Test.** `OldCopyTest.aFileOfWithdrawalsCountsOnlyThoseWithReceipts`.
