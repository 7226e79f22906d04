# `auction lots` gave a cancelled listing as the present one

**Found by** an independent model tester of clients' records under faults.

**How it showed.** A trader who reached only a minority got the lots from before a postponement, with exit 0 and no note.

**Cause.** [As for `exchange cancel`](record-cancel-exits-0-and-auction-sells.md), the command never asked whether its read had a quorum.

**Fix.** Every command that chooses an auction now reads with the command's doubt, which ends it with a note and exit 3.

**Cost.** None with a quorum.

**Test.** `StaleAnswersTest`.
