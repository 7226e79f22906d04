# A change from an outage got a deposit that depended on its amount

**Found by** an independent model tester of secrecy.

**How it showed.** Another machine had lowered two bids' deposits to 1,000. Changes to 999 and 1,001, stored without a read, then stood with 1,000 and 2,000.

**Cause.** `Dating.deposit` followed the unseen lowering only if that covered the new amount.

**Fix.** It follows just if the account's deposits would otherwise exceed its funds, which validators can work out themselves. Exposures are left out of that sum, since they follow from amounts.

**Tried and dropped.** Always keeping the deposit that the change was given with. If the freed funds were spent, validators then took neither a lower price nor the replacement after it, as a history in `funds.txt` showed.

**Cost.** If the funds are spent and the lower deposit does not cover the amount, the change is sent and cannot win. The command and the list say so.

**Test.** `BlindToAmountsTest.aStoredChangeFollowsAnUnseenLowerDepositJustIfTheRestIsSpent`.
