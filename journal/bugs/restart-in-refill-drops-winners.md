# A restart during a refill left a new disk without the winners' rows

**Found by** an independent model tester of the operator's tools.

**How it showed.** A new disk was restarted while it copied the rows of an archived auction with divisible lots, and became ready without them. After four such disks `exchange settlement` failed.

**Cause.** The mark that leaves the auction to the archives was stored, but the [search for its winners](new-disks-lose-megawatt-winners.md) was only in memory.

**Fix.** That search is stored too, until every peer has been asked. One that is due under 4.0.0's rules now waits for the new ones, where it was dropped. That part has no test.

**Cost.** A disk that was replaced during the upgrade counts as refilling again for that search.

**Test.** `RefillTest.aRestartDoesNotEndTheSearchForThem`.
