# A withdrawal that followed its bid left the deposit held

**Found by** an independent model tester of tied changes, before the release. It is open.

**How it showed.** With funds of 1,100, a late book moved a bid with a deposit of 1,000 to line 2, and put one with 50 on line 1. The list showed the first as withdrawn.
A new bid with a deposit of 1,000 then stayed unconfirmed, since its deposit was "more than the account has free".

**Cause.** Validators hold deposits by the lines in the headers, so they freed the 50. Only the tally follows a change.

**What a fix needs.** Validators could follow a reference before the close, but not an amount. For the rest, a folder that sees the move would have to withdraw that line too, which shows which amounts were equal.

**Test.** `MovedDepositTest`.
