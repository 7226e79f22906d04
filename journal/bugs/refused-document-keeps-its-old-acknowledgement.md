# A document that the new listing refuses keeps the cancelled one's A01

**Found by** an independent model tester of the clients.

**How it showed.** After a postponement the same bid document was set again, and stopped for the new range. No bid stood, and its acknowledgement still said A01.

**Cause.** `RevisionClaim` does not note the listing. So `Submission` takes the document for a repeat whose first sending may still count, and leaves the file alone.

**Fix.** A revision's record names its listing, and only that listing's is a repeat.

**Cost.** One hash of the listing for each document.

**Test.** `PostponedDocumentTest`.
