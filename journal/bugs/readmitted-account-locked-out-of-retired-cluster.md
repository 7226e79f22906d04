# An account that is readmitted after a handover cannot read the old cluster

**Found by** an independent model tester of the upgrade and the exchange's orders.

**How it showed.** After `suspend`, `hand-over` and `readmit`, `account winnings` for an old auction said that the account was suspended.

**Cause.** The present cluster names an account only for a key that is not its first. For a first key `LaterBars.asOwner` falls back on the old ledger, where the suspension stands for good.

**Fix.** The answer also says whether the key is an account's present one, which then overrules the old ledger.

**Test.** `NewKeyAfterHandoverTest.soDoesOneThatIsReadmittedAfterTheHandover`.
