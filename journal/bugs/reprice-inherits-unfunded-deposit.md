# A lower price kept another copy's unfunded deposit

**Found by** an independent model tester of the trader's clients.

**How it showed.** A backup raised 512 deposits past the funds. It got receipts, and exited with 1. The newest folder listed the bids and lowered them to 900, with exit code 0. 205 were `unfunded`, and the old prices were charged.

**Cause.** Another copy's entry with a receipt was taken for funded, so keeping its deposit needed no check. The [first fix](restored-reprice-unfunded.md) covered only the folder's own rises.

**Fix.** After a replacement that keeps another copy's rise, the funds are checked (`InheritedDeposits`). If the account has overspent, it is made again with the deposit from before the rise.
If its amount needs more, or it names its deposit, the command exits with 1 and gives the excess.

**What lost.** Checking before sending would hold up the change, and lose it in an outage.

**What stays open.** `bid list` goes by receipts, so it shows such a rise as having replaced its bid. Which entries of an overspent account are funded depends on all that it sends until the close, so no list can know.
Calling them all unconfirmed was not tried. A folder with only an old key may not ask for the funds, and makes no check.

**Cost.** Such a replacement takes a read of the account, after its receipt.

**Test.** `OutdatedDepositTest.aReplacementDoesNotInheritAnotherCopysRiseThatTheFundsDoNotCover` and the case after it. `aRiseThatMayBeUnfundedIsNotListedAsHavingReplacedItsBid` is expected to fail.
