# After a handover and a revocation, a trader cannot read its old winnings

Found by an independent model tester of the upgrade. It is not fixed.

**How it shows.** For an old confidential auction with a divisible lot, `account winnings` exits with 1 and shows nothing. `bid list` exits with 1 for any old auction. Without the handover the new key reads both.

**Cause.** The old validators now ask the present cluster whether a key is revoked, but not whose a new key is. So they refuse the old key as revoked, and the new one as unknown.

**Test.** `NewKeyAfterHandoverTest`, which is expected to fail.
