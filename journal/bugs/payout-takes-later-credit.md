# A waiting payout was paid out of a later credit

**Found by** an independent model tester of the cluster's money and orders.

**How it showed.** A payout of 500 waited for two auctions, and the first charged 400 of the account's 500. A new credit of 500 then left only 100 free to bid with, and the payout paid 500.

**Cause.** A charge leaves the waiting payouts at their ordered amounts, so their shortfall acts as a debt until they fall due.

**Fix.** Under [the new rules](../editions.md), a credit first cuts the account's waiting payouts to its balance, the newest first. Doing that at the charge would have missed shortfalls from before the rules changed.

**Test.** `LaterCreditTest`, and `LedgerModelTest`, whose model had the same mistake.
