# Proving a blind when it is logged

## The problem

Nothing showed that a sealed blind matched its Z until the blinds opened. Three wrong ones spoil 97% of random quorums, so
nearly every chunk was combined again after the unlock. The whole day then took 7.5 s, against 3.3.

## Options

Only the last was built. The other figures are counts, priced with the kernel's medians.

| option | size | cost on the way to results | verdict |
| --- | --- | --- | --- |
| share each blind among the validators, with commitments | 1 KB | none | 14 acknowledgements may include only 8 honest holders, so any 14 could no longer open it |
| seal each bit in the exponent, with a proof that it is a bit | 48 KB | 253 ciphertexts a blind | a second encryption scheme to argue about |
| cut and choose, keeping half of about 130 rounds | 40 KB | 65 ciphertexts a blind: about 150 ms of arithmetic in each validator | every calm day would pay for it |
| release one copy, and the rest only if it is wrong | 11 KB | none, or one more round trip | a second release, which would have to be all or none too |
| **cut and choose, keeping 16 of 256** | 11 KB | 16 ciphertexts a blind: about 35 ms of arithmetic, spread over the workers | |

A round that is shown costs 32 bytes and three multiplications from tables, at the listing. A round that is kept costs every
validator 15 shares after the unlock. So it pays to have many rounds and keep few.

Cheating takes 2^83 hashes, not 2^128, and that is deliberate. Blinds that 1.2.0 logged have no proof, so the code that combines
chunks again has to stay. A liar who did that much work would win the same five seconds as before, and nothing else.

## Smaller choices

- **The pad is added to the blind.** The usual construction seals a random mask and publishes the blind plus that mask. Using the
  ciphertext's own pad as the mask makes a shown round one scalar, and a kept round an ordinary ciphertext with nothing beside it.
- **The ledger keeps each copy as a blind of the old form.** So snapshots, releases and exports keep their formats.
- **Only first copies are combined,** unless one turns out wrong.
- **The sealed blinds are checked from the cut on,** which takes their 336 proofs off the path after the unlock.
- **The old command is refused in new blocks, unless the block is locked.** A block that was locked before an upgrade may be
  committed somewhere.

## What it cost

The simulator can no longer reach the code that combines chunks again, so only `BlindsTest` covers that. `SecrecyTest` tries every
element that it has heard against every sealed blind, and ran past its five minutes with 16 times as many of each. It then tried
only the first copies, [until that was mended](bugs/secrecy-test-tried-first-copies.md). The simulator's eavesdropper watches all of them.

## The proof in full

`SealedScalar` makes it, in about 11 KB. The symbols are those of [the manual](../docs/cryptography.md).

1. In each of 256 rounds the validator draws a fresh r. The round's *pad* is p = hash(u, r·Y), read as a scalar, and its
   commitment is u = r·G and P = p·G.
2. A hash of Y, the label, Z_j and all commitments picks 16 rounds to keep.
3. For each other round it shows r, from which anyone computes u and P.
4. For each kept round it gives a *copy*: a valid ciphertext under the blind's label, with that u and the body z_j + p. Anyone
   computes P as body·G - Z_j.

The proof holds if those commitments give the same hash. A round is *right* if its P is that of the true pad of its u. A
round that was shown is right, and a right copy opens to z_j. So a blind with no right copy needs its wrong rounds to be
exactly the 16 that are kept, which has one chance in C(256, 16), or 2^83, for each hash tried. A liar can spoil some of its
copies, so the release covers all 16. Only time rests on this proof: a wrong blind would still show when it opens.

The r are random and never derived. A validator that restarts may prove its blind twice, and a round that one proof kept and
the other showed would give z_j away.
