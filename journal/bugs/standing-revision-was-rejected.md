# A bid document was rejected while its bids stood

Found by an independent model tester of the documents. Revision 1 was accepted, and revision 2 was refused with nothing sent. A repeat of revision 1 then replaced its A01 with A02, though its bids still stood.

**Cause.** Any later revision made a repeat count as a new document, also one of which nothing was sent.

**Fix.** The repeat is still refused, but only a later revision that may have been sent lets it be rejected.

**Cost.** None.

**Test.** `DocumentRevisionsTest.aRevisionThatStandsIsNotRejectedForALaterOneOfWhichNothingWasSent`
