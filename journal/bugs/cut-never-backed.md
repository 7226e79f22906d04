# A close never ended, because each proposal undid the search for its certificates

**Found by** a long sweep of the simulator: seed 20014563 on commit 71cc8e7, one of two failures in 23,276 days.

**How it showed.** Five of seven, with one liar who hoards certificates, and one certificate in a message. All seven proposed sound cuts
ten times a second for 30 s. Three attested them, and the other four went on asking for the certificates of batches 1 and 2 of one lane, in turn.

**Cause.** A process checks a peer's cut by finding a certificate for each point. Since [the lanes go on pruning after the seal](liars-swell-reports.md),
an old certificate is gone a round after it came, and only the cut's `Tips.Backing` remembers that it was seen. A proposer repeats its cut every round, and each
repeat got a new `Backing`. So a cut that needed three answers was never whole. With the standard 256 certificates in an answer, that takes over 512 old points, which liars can supply.

The same mistake was in the reports. One that was signed anew with other boots lost its `Backing`, and a liar can announce a boot as often as it likes.

2.0.0 does not have the bug, since it kept every certificate from the first quorum of reports on.

**Fix.** The points that were found for a peer's last cut stay found in its next, whether or not the cut has changed or has been attested. A report with the same claims keeps its `Backing`.

**Wrong guess.** That the peers' answers lacked the certificate. They had it every time.

**Cost.** Each peer's latest cut stays in memory until the auction is settled, and a repeated proposal is sorted once.

**Test.** `LongBackingTest`, at the standard thresholds. Three of its four cases fail without the fix, and the fourth guards against carrying over too much. The seed passes on 71cc8e7 with the fix.
