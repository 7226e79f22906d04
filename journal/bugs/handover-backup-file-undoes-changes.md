# After a handover, a backup's file undoes withdrawals and lowered prices

**Open.** Found by an independent model tester of the trader's clients, as a gap in [an earlier fix](handover-file-undoes-changes.md).

**How it showed.** A folder was copied, and the original then lowered one bid and withdrew another. The auction was cancelled, and listed again after a handover.
Sent from the copy, the day's file placed both at their first prices with no warning, and 5,400 was charged for 2,600.

**Cause.** `BeforeHandover` goes by the folder's old store. Only the other copy and the old cluster have the changes.

**What lost.** Asking for `--force` for every bid in an old store that was not compared after its auction ended. That stopped the backup's bid in the test below.
It also refused the unchanged rows of an ordinary daily file, on real processes, though nothing had been cancelled or changed, and failed two other cases of that test.
The folder cannot tell the two apart: each has acknowledged bids, no change and no note of the end. A script would miss its bids, or force its slips through too.

**Not tried.** Asking the old cluster, which may be shut down by then, or passing on the entries of cancelled auctions in the handover.

**Test.** `BidsAcrossHandoverTest.norFromABackupThatNeverSawItTakenBack`, which is expected to fail.
