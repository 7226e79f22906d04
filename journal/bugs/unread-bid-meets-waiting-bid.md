# A new bid that gave way to a waiting one counted all the same

**Found by** [the oracle](../oracle.md), and by reading what it led to.

**How it showed.** After a postponement, a new folder placed 26 with no read, on a line where 20 waited. It was told that its bid was overridden, and 26 stood in the tally. The same brought back a bid that had been withdrawn.
If the first machine had changed the 20 between the listings, its resend placed that over the 26, on terms that nobody had accepted.

**Cause.** A folder orders the words of all listings, but the tally sees only the present one. So a word that gives way to a cancelled listing's is ended by nothing.
And a resend took any bid beneath its waiting change for a copy of the old amount.

**Fix.** `Dating` takes such a bid back with a withdrawal just above it. A resend places a waiting change only over a bid that has waited.

**Rejected.** To let the new bid stand was built first. It ended a curve's waiting step with no word, where a command with a read stops.

**Cost.** One more entry for such a bid. Until its folder has a read, it stands unconfirmed.

**Tests.** `FalseAnswersTest.aNewBidThatGivesWayToAWaitingOneDoesNotStand`, the one after it, and `WrongBidTest.aResendPlacesNoWaitingBidOverANewOne`.
