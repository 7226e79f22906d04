# Liars' reports could fill the heap, and an honest one could be too large

**Found by** the model that fixed [liars-swell-reports.md](liars-swell-reports.md), by reading. Both were shown in memory only.

**How it showed.** While a quorum had reported and no cut came, each liar's report could hold 4,096 certificates of up to 45 KB at a process that would cover it.
And at 31 validators, with every lane and claim in use, an honest report could pass 4,096 points and be dropped.

**Cause.** Nothing weighed the certificates behind reports. The limit on points was a guess, and left out an owner's claims on its own dead lanes, which had no bound.

**Fix.** `Tips.makeRoom` forgets the certificates of the dearest reports once they outgrow the heap's free room and its slack. They are asked for again, so smaller reports make the cut meanwhile.
An owner with 512 claims takes no more entries, and the limit on points is worked out from the limits on lanes and claims.

| considered | why not |
| --- | --- |
| a lower fixed limit for a report | Liars can give each honest validator hundreds of claims of its own, so an honest report can be as dear as a liar's |
| keep the certificates on disk | A liar could then fill the disk by changing its report |

**Cost.** A full shard has room for about 4,600 such certificates. If the honest reports alone need more, there is no cut until a process has a larger heap. It was about to run out of memory there before.
The certificates behind a process's latest cut are kept besides.

That cost was a way to stop the cut, and `makeRoom` has since been [replaced](liars-stop-the-cut.md).

**Tests.** Three cases in `HoardedCertificatesTest`: a large report, an owner's claims, and the fullest honest report. Each fails with its part of the fix taken out.
