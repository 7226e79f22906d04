# An abandoned attempt undid its retry's revision

Found by an independent model tester of the desk. After a retry in an outage, the folder forgot revision 2, took revision 1 again, and was charged 4,000.00 for 100.00.

**Cause.** Two attempts shared one file, which the first deleted when its caller hung up.

**Fix.** Each attempt has its own file, and no revision is forgotten. One of which nothing was sent keeps its number and frees only its bids, so it can still be corrected.

**Cost.** A refused revision outdates the earlier ones. Each document takes one more synced file.

**Test.** `DocumentRevisionsTest.anAbandonedAttemptUndoesNothingOfItsRetry`
