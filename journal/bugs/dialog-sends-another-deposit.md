# The dialog sent another deposit than it showed

**Found by** an independent model tester of the desk.

**How it showed.** While *Change* was open on a bid with a deposit of 5,000, a book kept its price and raised that to 90,000. *Replace* sent 90,000.

**Cause.** `pin` compared the amount, the MW and the reference, and not the deposit.

**Fix.** It compares that too, and the choice names the new deposit. Behind a change with no receipt, the dialog shows no figure for it.

**Test.** `meant.test.ts`.
