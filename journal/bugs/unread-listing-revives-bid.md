# A new price revived a bid that was withdrawn before a postponement

**Found by** the oracle, in memory, under the old rules and the new.

**How it showed.** Another machine withdrew a bid, and the auction was postponed. The first machine heard of the new listing but could read no entries, and its replacement stood.

**Cause.** A condition looks only at its own listing, which had nothing on that line.

**Fix.** With no read, a waiting bid is not replaced unless the folder has read its cancelled listing to the end.

**Cost.** Such a command exits with 3 and stores nothing.

**Test.** `WrongBidTest.aNewPriceRevivesNoBidThatWasWithdrawnInAnUnreadListing`.
