# A second try still showed what had stopped the first

**Found by** an independent model tester of secrecy. A reader had suspected the first and the last.

**How it showed.** As in [the earlier leak](slow-read-tells-amount.md), validators got an entry before a slow read and one after it for some amounts, and only the second for others. Each command exited with 0.

| what stopped the first plan | why it was made again |
| --- | --- |
| a deposit, range or limit, while the auction was postponed | `Command.send` turned to the new listing before it asked what had stopped the plan. |
| the funds, in an auction with deposits | A lack counted as an amount's doing only under this auction's credit limit, but any auction's exposure is in the funds. |
| a rise, beside an exposure that the folder cannot read | That slip was not among those of amounts. |
| another line with the same amount, or a withdrawal's row with another amount | Nor were these. |

The reverse happened too. A change that met a cancelled listing was given again in the new one, unless its amount was outside the new range. It then lay in the folder, and a desk sent it later.

**Fix.** Every mistake and slip that compares amounts says so where it is made, also those about a pending book's rows, a slot that a book has hidden, and a preview. Such a plan is not made again, even for a new listing.
The second giving of a change looks at no amount, just as a resend does not.

**Cost.** More commands on a slow line must be given twice. A change that is on its way during a postponement goes into the new listing even if it is outside the new range or above the funds, and the command then warns of the funds.

**Tests.** `StaleBoundTest`, and `BlindToAmountsTest.aPlanKnowsWhenOnlyAnEqualAmountHasStoppedIt` with the two after it.
