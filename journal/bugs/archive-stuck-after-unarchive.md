# A new disk that gets a cancelled auction from its file cannot archive while it runs

**Found by** an independent model tester of the operator's tools.

Every validator archived a postponed auction. One got a new disk, became ready, and took its files back with `unarchive`.
Each `archive` beside that process then waited 30 s and exited with 1, "it may still need the auction", having moved no later auction either.

## The cause

`CancelledAuctions` goes on asking its peers for an auction that they have archived, and does not hear that `unarchive` has brought it back. So `Validator.mayUse` stays true.

## The fix

It went with [the wait after an upgrade](live-archive-waits-for-ever.md), which had the same cause.

## The test

`ArchivedCancellationTest.aNewDiskThatGotItBackFromItsFileCanArchiveItAgain`.
