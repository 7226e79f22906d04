# A cancelled listing that is archived stops bids in the next of its name

**Found by** an independent model tester of the operator's tools.

Two of four validators ran `archive --keep 0` between a cancellation and the new listing. `bid again` then exited with 1, and `bid place` and `bid send` with 2,
even for an account that had never bid. Each asked for `--allow unread`, and none named the archive.

## The cause

`Maintenance.archivable` kept a cancelled listing only while one of its name was unsettled. A trader reads every cancelled listing of the name before it bids, however old that is.

## The fix

A cancelled listing stays until one of its name has settled, or the cluster has handed over. Passing over an archived listing was no option, since a repeated file could then revive a bid that was withdrawn there.

So a listing whose name is never used again keeps its room until a handover. One that 4.0.0 archived needs `unarchive` before its name is listed again.

## The test

`ArchivedCancellationTest.itsNameCanBeListedAndBidInAgain`.
