# "The bid is withdrawn" was said of a bid that won

**Found by** an independent model tester of the command line and the client.

**How it showed.** A withdrawal had a receipt and a later replacement had none. The repeat of the replacement was refused as withdrawn, and then won.

**Cause.** The check looked at the latest entry with a receipt.

**Fix.** `Family.isWithdrawn` holds only if no later instruction may stand, and is said only after a comparison.

**Test.** `OldCopyTest.aBidIsNotCalledWithdrawnWhileALaterReplacementMayStand`.
