# Two changes with one revision held two deposits

Found by an independent model tester of the clients.

**How it showed.** After a replacement from a restored folder, the account held 4,000 for one bid of 2,000, and 2,000 after withdrawing it.
With no funds to spare, the replacement was refused, and the higher price stood.

**Cause.** `Book` moved a deposit for a higher and for a lower revision, and forgot the equal one. A change that the cut might leave
out held its deposit beside the old one too. The check of funds asked for the whole new deposit wherever nothing was freed.

**Fix.** A bid and its changes together hold the largest deposit of those that may stand. A change is judged by what it adds to that, so
an account can always change a price, even when it is overdrawn. The book also keeps no object for a change any more.

**Tests.** Three cases in `DepositsTest`.
