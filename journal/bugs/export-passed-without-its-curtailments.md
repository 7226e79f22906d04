# An export passed its audit without its curtailments

Found by an independent model tester of the exchange's orders. With `curtailments.bin` deleted or emptied, the audit passed and the rows showed no refund.

**Cause.** Nothing said how many there should be.

**Fix.** The manifest counts them, in version 3. It is not signed, so it guards against a bad copy and not against whoever made the export.

**Cost.** Earlier releases cannot read new exports. Their own exports have no count, and are audited as before.

**Test.** `CurtailedAuctionTest.anExportThatHasLostItsCurtailmentsFails`
