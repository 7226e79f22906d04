# `--force` added a bid beside another copy's

**Found by** an independent model tester of the command line and the client.

**How it showed.** From a restored folder, a lower bid stood beside the higher one that it was meant to correct.

**Cause.** Only the folder's own bids counted as standing on the lot, and `--force` skipped the comparison.

**Fix.** Found bids count too, and only `--force` with `--further` skips the comparison.

**Cost.** A forced bid waits for a quorum's answer.

**Test.** `OldCopyTest.forceDoesNotAddABidBesideOneThatTheCopyLacks`, and `TradersLifeTest`.
