# Again in cancelled listing has no doubt

**Found by** the oracle, in memory.

**How it showed.** In Java, `Request.Again` on a listing that was cancelled while the machine slept gives no row and no doubt, and places nothing.

**Cause.** Not traced.

**Not fixed,** and no fix has been tried. Marked as expected to fail: `WrongBidTest.placingAgainInAListingThatWasCancelledUnheardIsNotConfirmed`.
