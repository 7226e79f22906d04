# A restart renewed every allowance

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** An account with an allowance of 5 won 10 or 15 lots, after a validator had been restarted while its desk kept sending.

**Cause.** A validator proposes soon after a start, and files its stored batches behind that. Until then every account seemed to have sent nothing. The same held for its deposits and its room.

**Fix.** A validator answers bids with `not_ready` until it has filed the firm batches that it inherited in their auction. Votes, withdrawals and commits do not wait.

Filing had a mistake of its own. It charged every earlier withdrawal to the room that is kept for withdrawals, so an account that had sent many guards could not withdraw its bids after a restart.
They are now charged by their kind.

**Cost.** A restarted validator takes bids later, by the time that filing takes, which was measured at [about 14 s for 6 million](../restarts.md). Clients go to the others meanwhile. If all restart in the last seconds, more bids miss the close.

**Two more gaps.** It did not wait for the other auctions, whose deposits need the same funds. Nor did it wait for batches that it had missed while it was down: until they are fetched, nothing shows that they are firm.
It now waits for both (`DepositsAfterAStartTest`). So a large auction can keep a restarted validator from the bids of a small one, and one on an empty disk takes no bid until it has the open auctions.

**Not fixed.** A client that is turned away and tries another validator within a moment
can still [pass an allowance](account-passes-its-limit.md), since that one counts only firm batches.

**Tests.** `ChangesTest.aRestartRenewsNeitherAnAllowanceNorFundsAndHoldsUpNoWithdrawal` and `WayOutTest.soDoWithdrawalsOfEmptyLinesAfterARestart`.
