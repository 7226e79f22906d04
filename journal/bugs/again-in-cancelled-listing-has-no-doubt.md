# Again in cancelled listing has no doubt

**Found by** the oracle, in memory.

**How it showed.** In Java, `Request.Again` on a listing that was cancelled while the machine slept gives no row and no doubt, and places nothing.

**Cause.** It planned without a read, in a listing where nothing waited. Success was judged row by row, so a request with no rows could not fail.

**Fix.** The [end check](../end-check.md) also looks at the listing, and at bids that still wait. The same mistake confirmed an `Again` whose late read showed further waiting bids.

**Test.** `TellingTest.placingAgainWithNoReadTellsOfABidThatStillWaits`, and `WrongBidTest.placingAgainInAListingThatWasCancelledUnheardIsNotConfirmed`.
