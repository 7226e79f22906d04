# Liars could keep a cut from ever being attested

**Found by** the model that fixed [cut-never-backed.md](cut-never-backed.md), by reading, as two leads. The third cause is by reading, and was not shown by itself.

**How it showed.** In memory, with seven honest validators of ten on full heaps. Each had the most claims that it can inherit, on certificates that no other had. Three liars showed each a new report of 250 points
every second. No cut was attested in 40 s.

**Cause.** A cut's maker had to keep every certificate behind the reports that it covered, and to send them all to each peer.

- On a full shard there was room for about 4,600. Past that `Tips.makeRoom` threw the dearest report's away and began it again, for ever.
- A peer took 130 a second from the maker, even those that it had already seen behind the reports. At 14 of 21, honest reports can have 14,000.
- Liars can show a maker new reports faster than it can pass their certificates on. Its cut then changes before anyone has checked it.

**Fix.** A process keeps at most 96 certificates for a report. For a dearer one it still finds them all, forgets them, and asks its peers to sign that they have found them too.
It covers that report once 2q-n have, and sends their signatures with its cut. One of those is honest, so a peer needs no certificate but the tips'. All honest validators find an honest report's
at its source, so those are always signed for. A report that a liar shows to one validator never is.

A question now names the very points that are lacking, and is answered no faster than the asker will read. The rate for certificates is doubled. A cut of thousands of points is repeated less often, and
counts against its sender's allowance.

With the fix that shard has its cut after 1.0 s. At 14 of 21, with 28,224 such certificates, it takes 6.7 s. Both are simulated times, with no cost for computing or bandwidth.

| considered | why not |
| --- | --- |
| keep the certificates on disk, and raise the allowance | Passing on 6,000 of a liar's to 20 peers is 2.6 GB from one maker |
| cover only the q cheapest reports | Peers may not hold the liars' reports, so the cut must cover every honest one |
| let 2q-n attestations of a cut do for the rest | Six liars can each leave out other validators, so that none but the maker has found everything |

**Cost.** A close whose reports liars have swollen takes one more round. A liar can have 4,000 signatures of certificates checked in a second, not 2,000. No other close sends a new message.

**Tests.** `SwollenCloseTest` has seven validators, to be quick. There the old code does make a cut, and fails on the certificates that it keeps. Also two cases in `LongBackingTest` on what a signature backs, and `HoardedCertificatesTest.thoseBehindALargeReportAreNotKeptAndItIsCoveredOnlyOnAnHonestValidatorsWord`.
