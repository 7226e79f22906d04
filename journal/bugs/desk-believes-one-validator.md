# One liar could hide a lost quorum or a cancellation from the desk

Known from the work on [the desk's notices](../desk-truth.md).

**How it showed.** By reading. The desk said that a quorum was there if any one validator said that it was ready, and asked that same one
for news of its auction. A liar was the only ready one in an outage, and could put off a cancellation until the minute's full read.

**Cause.** One request every two seconds is all that 10,000 desks can afford, and it always went to the first that answered.

**Fix.** `QuorumWatch` finds 2q - n validators that say that they are ready, and then asks one of them at each look, in turn. If one is
not ready it looks for 2q - n again. The number of requests is the same, and six liars can put news off by 12 s at most.

**What has no fix.** The board's page, its keys and its answers all come from the validator that serves it, so a liar would leave out any check that the page made.
A browser cannot pin another validator's key either. The desk, which runs on the trader's machine, believes only 2q - n.

**Test.** `ReaderTest.liarsCannotHideALostQuorumForMoreThanOneRoundOfLooks`. "The board does not show a stage
that only its own validator claims" in `web/test/browser.test.ts`, is expected to fail.
