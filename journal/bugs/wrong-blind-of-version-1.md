# In an auction that 1.2.0 listed, some bids can open before the rest

**Found by** a model reviewer of secrecy, by reading. It is open, and no fix has been built.

**How it shows.** A liar logged a wrong blind under 1.2.0, the auction stayed open across the upgrade, and the quorum is lost just after the unlock. An observer of the traffic can then
compute the chunks that do not use that blind. The set of bids is fixed by then, and nothing is published.

**Why the old blinds cannot serve.** Under 1.2.0 the blinded shares went out before any new code ran, and so did the sealed blinds, with no proof. A liar will not prove its blind afterwards, and opening it to check is the very step that
opens the chunks. Passing over the old blinds does not help either: 14 plain shares of each chunk then go out chunk by chunk, which is the same fault for every chunk.

**A fix exists,** as two later readers, both models, have found. Each validator could log a second, proved blind for such an auction, share every chunk again under that, and never release the first.
That needs two blinds for one auction in the ledger, the stored combinations and the audit. Honest validators could also log a proof for the blind that they have, since it follows from their key.

**Why it is not built.** Either way the log takes a second blind, and the release and the audit open it, in an auction that an earlier release listed. A changed rule may apply only to what is listed after an upgrade,
and no such auction has this fault. With the old rules, a blind cannot be checked before the release: its pad is a hash, and 1.2.0 kept none of its randomness. Holding more shares before the unlock does not help, since the 14 who vote for it may
have only 8 right blinds among them.

Preferring proved blinds when a quorum has them would pass the test, whose honest validators log proved ones. It would mend no real auction, since 1.2.0 logged each blind at the listing.

**What avoids it.** Upgrade from 1.2.0 while no auction is open. Auctions listed by 2.0.0 or later have [proved blinds](../proved-blinds.md).

**A second reader,** a model, found no fix that keeps such an auction's rules. So it is that rule for releases which stands in the way, and no impossibility.

**Test.** `BlindsTest.theReleaseOpensEverythingEvenIfABlindOfVersion1IsWrong`, which is expected to fail.
