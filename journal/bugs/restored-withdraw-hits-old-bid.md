# A restored folder withdrew a bid that was gone, and left the new one on its lot

**Found by** an independent model tester of the command line and the client.

**How it showed.** The other copy had withdrawn the bid and placed another on the lot. `bid withdraw LOT` exited with 0, and the lot was won.

**Cause.** The name was resolved once, before the comparison.

**Fix.** It is resolved again afterwards, and the command fails if it no longer names one bid.

**Test.** `OldCopyTest.aLotIsNotCalledClearWhileTheOtherCopyHasAnotherBidThere`.
