# A repeated suspension never ends while the validators are on 4.0.0

Found by an independent model tester of the upgrade.

**How it showed.** The exchange has upgraded first, as it must. A suspension meets an outage, and the auction settles. Every repeat exits with 3, names no auction and asks for another repeat.
So does each later suspension of that account, until the validators upgrade. The orders do take effect.

**Cause.** `Reach.of` asks for the account's keys in each auction that has settled since the first attempt, by a route that 4.0.0 lacks. The refusal is reported as an outage, and the first attempt's file stays.

**Fix.** The command names each auction about which the validators refuse to answer, says that the order may not have reached it, and exits with 1. That ends the attempt.

**Test.** `BarBeforeUpgradeTest`.
