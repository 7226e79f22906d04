# Auctions that close together were opened in any order

**Found by** an independent model tester of the log.

**How it showed.** Four auctions with one close settled in the order in which their cuts reached the leader. An account with funds for one deposit then won
in the last and not in the first. Only one of such a group got its line of step times in a validator's log.

**Cause.** The ledger closes the first listed auction that has all its cuts, and did not wait for one that lacked some.

**Fix.** Validators neither propose nor vote for a shard's cut until that shard's cuts of the auctions listed earlier with the same close are logged.
A cut that waits so is not held against the leader. The ledger's rule is unchanged, so old logs replay and auctions listed before the upgrade are covered.
Making the ledger wait was the first idea. But a cancellation of the first auction could then bring the second's close entry, and a validator that holds
a cancellation of the second would have had to refuse that block too. `CloseTimes` now keeps the times of each recent auction.

**Cost.** Each further auction of a group has its cuts logged one block later. While the first has no cut the others wait, until it has or is cancelled.

**Tests.** `SameCloseTest` and `CloseTimesTest.auctionsThatCloseTogetherEachHaveTheirTimes`. The script `log-same-close-out-of-order` passes unchanged.

**The same fault for different closes.** A later tester split the validators across two closes, and the later auction took the funds of a winner in the
earlier one. The first fix had assumed that different closes keep their order by themselves. A cut now waits for every auction with an earlier close too. If that one was
listed later, its cuts are not enough, since the ledger takes the first listed of those that have theirs. The wait is then for its close entry.
