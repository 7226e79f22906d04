# `archive` takes an open auction's cancelled listing, if its name was used before

**Found by** an independent model tester of the operator's tools.

**How it shows.** One auction `day` has settled, and a second is postponed. Two of four validators run `archive --keep 0`. `bid again` then places nothing and exits with 1, and `bid place` exits with 2, even for an account that has never bid.

**Cause.** Since [the fix for cancelled listings](archived-before-relisting.md), `Maintenance.archivable` lets one go if any auction of its name has settled, even an earlier one.

**Fix.** Only a later settlement counts. The first fix assumed that a settled name is never listed again.

**Test.** `ArchivedNamesakeTest`.
