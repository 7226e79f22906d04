# One liar could hide a lost quorum or a cancellation from the desk

Known from the work on [the desk's notices](desk-truth.md).

**How it showed.** By reading. The desk said that a quorum was there if any one validator said that it was ready, and asked that same one
for news of its auction. A liar was the only ready one in an outage, and could put off a cancellation until the minute's full read.

**Cause.** One request every two seconds is all that 10,000 desks can afford, and it always went to the first that answered.

**Fix.** `QuorumWatch` finds 2q - n validators that say that they are ready, and then asks one of them at each look, in turn. If one is
not ready it looks for 2q - n again. The number of requests is the same, and six liars can put news off by 12 s at most.

**What has no fix.** The board's page, its keys and its answers all come from the validator that serves it, and a browser cannot pin another's
key. And a process cannot tell from a slot, which is a hash, that another shard has it, so `excluded` speaks only for the shard that was asked.
Gavel's clients always ask the account's.

**Test.** `ReaderTest.liarsCannotHideALostQuorumForMoreThanOneRoundOfLooks`.
