# A waiting payout was paid out of a later credit

**Found by** an independent model tester of the cluster's money and orders.

**How it showed.** A payout of 500 waited for two auctions, and the first charged 400 of the account's 500. A new credit of 500 then left only 100 free to bid with, and the payout paid 500.

**Cause.** A charge leaves the waiting payouts at their ordered amounts, so their shortfall acts as a debt until they fall due.

**Not fixed.** `LaterCreditTest` shows it.
