# A file of withdrawals was never sent while a script re-priced one of its bids

**Found by** an independent model tester of the desk, before any release had it.

**How it showed.** A script replaced one of three bids between each preview and its confirmation. Thirteen confirmations each gave "Nothing was sent", and all three bids were charged.

**Cause.** [An earlier fix](desk-unchanged-row-revives-withdrawn.md) called a withdrawal out of date after any replacement, though withdrawing was still what had been agreed.

**Fix.** `Changes.findAsPlanned` checks a withdrawal only if the preview showed it as given before.

**The same elsewhere.** Such a script can keep a file of prices from being confirmed too, and that is left so. A row shown as 1,450 to 1,300 would
[raise a bid](desk-reprice-beyond-preview.md) that is now 600, which nobody agreed to. The page says that nothing was sent.

**Cost.** A bid that was shown as standing is withdrawn, whatever its price has become.

**Test.** `HeldChangeTest.aPlannedWithdrawalTakesOutABidThatWasRepricedSinceThePreview`.
