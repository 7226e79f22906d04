# A stopped book used up the room for withdrawals

**Found by** an independent model tester of load.

**How it showed.** An account with 98,000 bids and no more room sent an empty book, which stopped before its commit. Of the withdrawals that followed, 92,000 got `no_room`, and the account was charged.

**Cause.** A withdrawal inside a set took the room that is kept for withdrawing its bid, though it withdraws nothing without its commit.

**Fix.** Such a member now takes room as a guard does. An empty book is one member and a commit, and has a last resort of its own in `Room`: four at each validator.
Lone withdrawals, whose batches take more than is kept for them, must leave a 32nd of the lanes for that. Members and commits are counted apart. When no validator has room for a
new member, `bid set` commits the latest one that an earlier try left, if that is later than every known bid. So the number of tries does not matter.
That book has the earlier try's date, and the command exits with 1.

| weighed | why not |
| --- | --- |
| send an empty book's commit together with its member | validators could take only the commit, and its receipt would then prove nothing |
| a commit with no member | it changes the tally, so it would help only in auctions that are listed after the upgrade |
| keep room for every withdrawal to come alone | that is 7 entries for each of 9 million bids |

**Cost.** A client of 4.0.0 still puts a withdrawal in its book for each bid that it drops. Once its account has no common room, that book is refused, and it must withdraw by a file or be upgraded.

**Tests.** `WayOutTest`, `StoppedBooksTest`, and `RoomTest.whateverTheAccountsOfAFullShardHaveSentEachCanSetAnEmptyBookWithSevenGone`.
