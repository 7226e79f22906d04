# A lot that was withdrawn and listed again revived bids that had been taken back

**Found by** an independent model tester of the trader's commands. The oracle finds it too.

**How it showed.** A trader withdrew or replaced a bid. The exchange withdrew that lot, and then postponed with all its lots. The morning's file, sent again, placed the old amount with exit 0, and it won.

**Cause.** After a revocation or a suspension every row is placed, since a thief may have withdrawn it. `View.isBarred` decided that by `Word.isVoided`, which is also true on a withdrawn lot.

**Fix.** `isBarred` goes only by the keys that a listing has voided. It costs nothing. Of its other callers, `whyVoid` asks about the lot first, and `lastUsedKey` now also learns the key from an entry on a withdrawn lot.

**Test.** `WrongBidTest.aLotThatIsListedAgainRevivesNoWithdrawnBid`.
