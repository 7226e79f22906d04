# A running program overspent beside another copy's deposits

**Found by** an independent model tester of the trader's clients, by reading.

**How it showed.** Another copy held 6,000 of 10,000 in another auction. Within a minute a program put down 3,000 twice, and its check of the funds passed both. Validators that each take a share of such bids can give them receipts.

**Cause.** `Access` remembers what validators say is held in all, and took the larger of that and the folder's own deposits. So new deposits did not count until they passed the old total.

**Fix.** It remembers the part that the folder cannot account for, and adds the folder's deposits to that. Entries that it finds afterwards are taken off that part, or a restored folder would count them twice.

Another tester then showed that a bid which the other copy had withdrawn hid what that copy had put down elsewhere. So the answer is no longer reused once any entry has been found since.

**What stays open.** What another copy puts down after the question, or so shortly before it that validators have yet to count it, is missed. Asking for a counted total before every bid would narrow that, and was not built:
it takes seconds in a rush, and two copies that ask at the same moment would still both find the funds free.

**Cost.** One more read of the account after a find.

**Test.** `LongLivedBidsTest.itsOwnDepositsComeOnTopOfAnotherCopysInAnotherAuction` and the two cases after it. `itCountsWhatAnotherCopyHasJustPutDownInAnotherAuction` is expected to fail.
