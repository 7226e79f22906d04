# A validator that sealed early ran out of memory

**Found by** an independent model tester of the close.

**How it showed.** One of ten validators had its clock two hours ahead for 2 s. It sealed, and then ran out of memory after 9,000 bids, having written
up to fifteen times as much as its peers.

**Cause.** From the seal on it kept every certificate, which is meant for the second until the cut. Its peers went on bidding, and every 64th page rewrote them all.

**Fix.** The same as for [liars' old certificates](liars-swell-reports.md): the lanes go on pruning, and only what backs a report or a cut is kept.
In the tester's run it then wrote 166 MB against a peer's 177, and stayed up.

**Test.** `HoardedCertificatesTest.aSealedValidatorGoesOnForgettingThemInMemoryAndOnDisk`.
