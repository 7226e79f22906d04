# After a handover and a revocation, a trader could not read its old winnings

Found by an independent model tester of the upgrade.

**How it showed.** For an old confidential auction with a divisible lot, `account winnings` exited with 1 and showed nothing. `bid list` exited with 1 for any old auction. Without the handover the new key read both.

**Cause.** The old validators asked the present cluster whether a key was revoked, but not whose a new key was. So they refused the old key as revoked, and the new one as unknown.

**Fix.** The same answer now gives the first key of the account whose present key this is, and `LaterBars.asOwner` finds the old account by that. It gives no name, since the route needs no pass.
Anyone can make a key, so a process has at most eight questions about unknown ones under way.

**Test.** `NewKeyAfterHandoverTest`.
