# A delayed book and a later replacement both won

**Found by** an independent model tester of the clients.

**How it showed.** One machine's book waited for its link while another machine re-priced the step `peak`. The step then won at both prices.

**Cause.** The book went without a read, and put the reference on another line. Its sweep was earlier than the replacement, and so left that standing.

**Fix.** None yet.

**Test.** `UnmeantBidsTest.aDelayedBookDoesNotDoubleAStepThatWasRepricedAfterIt`, which is expected to fail.
