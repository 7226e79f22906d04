# Validators that said "not yet" could keep a result from a reader past the 30 s

**Found by** reading the client, when readers at the close were measured.

**Cause.** A reader kept one poll open, and tried a new validator only at every sixth, to spare the opening a crowd's handshakes. Two liars cost it 24 s, and each further one as much again.

**Fix.** From 12 s after the close, each poll that brings nothing adds another, up to n - q + 1. Polls last 4 s, so eight are open by 28 s.
The TypeScript client asked all validators in turn, which six liars could make 24 s. From the same moment it keeps n - q + 1 polls open.

**Cost.** A reader that waits for a late result holds eight connections. So does one that waits through bidding and has never read the auction.

**The older hang,** a reader that never got a result which its validator had, was looked for again by reading. Every path through `Inquiry` now has a timer, and a poll that is never answered is renewed
(`ReaderTest.aPollThatIsNeverAnsweredIsRenewedOnAConnectionThatStaysInUse`). What lost that one poll is still not known.

**Test.** `ReaderTest.aReaderWhoseResultIsLateWaitsOnMoreValidatorsThanMayFail`, and its like in `web/test/vectors.test.ts`.
