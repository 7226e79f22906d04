# Revisions of a bid document were filed by the start of its period

Found by an independent model tester of the standard documents, and by one who followed leads. A month's revision 2 blocked its first day's revision 1. And revision 1 came back over a revision 2 that started later, and was charged.

**Cause.** The start of the period stood in for the auction.

**Fix.** A revision counts for the auction of its name whose deliveries it overlaps. The name alone would block an exchange that reuses one, and the id would forget at a postponement.

**Cost.** The folder's files have a new layout. Those of 6.0.0 still count.

**Test.** `DocumentRevisionsTest`
