# In an auction that 1.2.0 listed, some bids can open before the rest

**Found by** a model reviewer of secrecy, by reading. It is open, and no fix has been tried.

**How it shows.** A liar logged a wrong blind under 1.2.0, the auction stayed open across the upgrade, and the quorum is lost just after the unlock. An observer of the traffic can then
compute the chunks that do not use that blind. The set of bids is fixed by then, and nothing is published.

**Why the old blinds cannot serve.** Under 1.2.0 the blinded shares went out before any new code ran, and so did the sealed blinds, with no proof. A liar will not prove its blind afterwards, and opening it to check is the very step that
opens the chunks. Passing over the old blinds does not help either: 14 plain shares of each chunk then go out chunk by chunk, which is the same fault for every chunk.

**A fix exists,** as two later readers, both models, have found. Each validator could log a second, proved blind for such an auction, share every chunk again under that, and never release the first.
That needs two blinds for one auction in the ledger, the stored combinations and the audit.

**What avoids it.** Upgrade from 1.2.0 while no auction is open. Auctions listed by 2.0.0 or later have [proved blinds](../proved-blinds.md).

**Test.** `BlindsTest.theReleaseOpensEverythingEvenIfABlindOfVersion1IsWrong`, which is expected to fail.
