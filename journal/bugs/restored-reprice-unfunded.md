# A restored folder's lower prices were confirmed, and went unfunded

**Found by** an independent model tester of the trader's clients.

**How it showed.** After a backup, a trader lowered 512 deposits and used the funds elsewhere. The restored folder lowered those prices, with exit code 0.
212 replacements were `unfunded`, and their old prices were charged.

**Cause.** A change is sent before the folder is compared. Each kept the deposit that the folder knew, so no rise was seen and no funds were checked. Each validator found its own share funded.
The comparison then showed that every deposit had risen, but only revisions were asked whether a change stands.

**Fix.** A replacement or affirmation does not stand yet if the comparison finds that it raised the deposit (`Family.unseenDeposit`), as also when it brings back a withdrawn bid.
So every path that finishes a change seals it again. It then keeps the other copy's deposit, unless it names one or its amount needs more. Otherwise the rise is checked against the funds,
and without them the change stays `unconfirmed`.

**What lost.** Checking the funds and leaving the larger deposit would have failed the tester's command, which needs no more funds at all. Giving up a change that lacks funds would have shown it as `acknowledged`, since it has a receipt.

**Cost.** Such a change takes a second entry and a round trip, and ranks from that.

**Test.** `OutdatedDepositTest`. The replacement in `ReturningCopyTest.norDoesOneThatNeedsNoSealingAndLacksFunds` now succeeded, so it has an amount that needs the larger deposit.
