# Money moves again under a very old reference

Found by a model reviewer of the manual, which calls every order safe to give twice. It is not fixed.

**Cause.** The ledger keeps the latest 65,536 references, and takes an older one for new.

**What a fix needs.** The references are in every checkpoint, so keeping more changes a rule of the ledger. That must wait for a point in the log
from which all validators can take it, and there is no such mark yet. [The payout that takes a later credit](payout-takes-later-credit.md) needs the same mark.

**Test.** `OldReferenceTest`, which is expected to fail.
