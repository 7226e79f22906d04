# After a lost key, a second postponement made `bid again` refuse

**Found by** an independent model tester of this release's fixes.

**How it showed.** A new folder with a new key had bid in the second listing. In the third, `bid again` and `bid send` said that the cancelled auction takes another key.

**Cause.** The fix for old copies asked for a comparison with every cancelled listing.

**Fix.** A refusal is passed over for a listing before the folder's first bid, which decides nothing of its bids.

**Test.** `CarryOverTest.aListingFromBeforeANewFoldersKeyStopsNothing`.
