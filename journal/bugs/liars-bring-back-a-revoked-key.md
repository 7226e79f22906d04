# Liars had a bid sealed under a revoked key

**Found by** an independent model tester of secrecy.

**How it showed.** A key was revoked before an auction was listed. Liars named it as that auction's key, the trader's next bid was sealed under it, and the stolen key file read the amount.

**Cause.** A listing's key is believed from 2q - n validators, and the latest answer replaces what the folder knew.

**First fix.** In 5.0.0 a folder sealed nothing under an older key in a listing where it had a receipt under a newer one. A listing's first bid has no such receipt, and the same tester got past that guard in four runs of five, with liars who also called the newer key revoked.

**Fix.** No validator is believed about who may read a bid. If the folder has a newer key than the one that the auction takes, the entry is signed with the older, and its r comes from both.

The first proposal took r from the newest key alone. That is unsafe with no liar at all: "newest" is the order of the key files, and a trader who adds an old key last, to read an old auction, would seal under the thief's.
With both, a wrong order only hides amounts from machines that lack one of the two.

A machine that lacks the newest key sees those bids without amounts, and reads them once it has the key. Bids with different readers are never linked, or the older key would read through the link.
A machine that has only the revoked key cannot be protected, since it has no secret that the thief lacks.

**Test.** `NewerKeyTest`.
