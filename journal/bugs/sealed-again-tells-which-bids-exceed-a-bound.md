# `bid again` showed which bids were outside a new range

**Found by** an independent model tester of secrecy.

**How it showed.** The exchange narrowed twelve lots' ranges in a postponement. `bid again` sent just the six bids inside them, so one validator knew which six were dearer.

**Cause.** `Carrying.again` left out each bid that had a slip or was above its deposit, and sent the others.

**Fix.** Either now stops the whole command, as in `bid send`, and the desk's page does the same. Bids are still left out for reasons that no amount bears on, and with `--except`.

**Cost.** One such bid holds up the others until the trader has allowed, replaced or excepted it.

**Test.** `BlindToAmountsTest.oneAmountOutsideItsRangeStopsAllThatWait`, and a history in `postponements.txt`, which used to pin the leak.
