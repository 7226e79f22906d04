# Bar between listings voids nothing

**Found by** an independent model tester of the trader's commands.

**How it showed.** A revocation or a suspension between a cancellation and the new listing keeps instructions that should be void.

**Cause.** A folder knows only of bars that reached some listing.

**Fix.** Clients already carry nothing into a listing in which the account has a revoked key. Validators now show such a key in the new listing, if a bar came after the cancelled one was listed and did not reach it.
After a suspension that was lifted, a key that nobody has stands in. The ledger already had the facts, so no rule, format or client changed.

**Rejected.** Showing the bar in the cancelled listing would miss folders that have read that for the last time. A new field in the account's answer would have needed a second rule in each client.

**Cost.** An instruction that is given after the bar and before the new listing is void too. For an account whose key or standing has ever changed, a read searches the ended auctions for a namesake.

**Tests.** `WrongBidTest.aSuspensionBetweenListingsVoidsWaitingBids`, `aRevocationBetweenListingsLetsEveryRowBePlaced`, and three cases of `BarsTest`.
