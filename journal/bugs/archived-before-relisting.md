# A cancelled listing that is archived stops bids in the next of its name

**Found by** an independent model tester of the operator's tools. It is not fixed.

Two of four validators ran `archive --keep 0` between a cancellation and the new listing. `bid again` then exited with 1, and `bid place` and `bid send` with 2,
even for an account that had never bid. Each asked for `--allow unread`, and none named the archive.

## The cause

`Maintenance.archivable` keeps a cancelled listing only while one of its name is unsettled. A trader reads every cancelled listing of the name before it bids, however old that is.

## The test

`ArchivedCancellationTest.itsNameCanBeListedAndBidInAgain`, which is expected to fail.
