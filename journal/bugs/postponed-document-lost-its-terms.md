# A postponed document lost its reserves

Found by an independent model tester of the standard documents. `postpone offer.xml` without `--terms` listed every lot with no reserve, deposit or range.

**Cause.** No terms meant zeros, and sealed reserves cannot be copied from the old listing.

**Fix.** `postpone` stops at a document with no `--terms`, before it cancels. `list` still takes one, as the manual says, and now counts the lots with no reserve.

**Cost.** An auction that never had terms needs a file with the row `*,0` to be postponed.

**Test.** `OfferedTermsTest.aPostponedDocumentNeedsItsTermsAgain`
