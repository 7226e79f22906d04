# Liars could stop an auction for good, and crash validators with their own messages

**Found by** an independent model reviewer of the design, with whole validators in memory.

**How it showed.** A liar keeps the honest votes for thousands of batches and adds its own, dated early. That gives an earlier certificate for most.

- Sent to an owner just before the close, each became a stored claim. The owner's report passed 4,096 points, peers dropped it, and no cut was ever made.
- Replayed after the seal, all were kept. Asked for them, a validator built a message of over 32 MiB and threw on its core thread.
- With the claims on disk, its answer to a peer that recovers was too large as well, at every start.

The rehearsal's new lie `hoard` shows the first on real processes. Four validators took 60,000 bids at a steady rate for 180 s, and one lied. Before the
fix, one report had 4,996 points and there was no result. Three earlier tries did not get that far: the liar began too late to hear the listing, and
then spent its allowance on certificates that needed no record.

With the fix that day has its result after 2.4 s. The oversized reply was later shown on 2.0.0 too, with the lie built into a copy of its rehearsal.
That liar showed its 29,831 certificates more slowly and attested no cut, while a third validator was down for 45 s. Both others threw on replies of 47 and 53 MB, and stopped.
Six earlier tries fell short, because the cut came first or the validators dropped certificates that came faster than their allowance.

The fixed build was given that day of 360 s three times, with the rehearsal's own `hoard` and a third validator killed around the close. Killed just after it, and started 15 or 45 s later, the results came after 6.8 s without it.
Killed just before, so that the cut needed its report, they came 7.3 s after it was started. No bid was missed.

**Cause.** `Proposer.recordForPeer` had no limit. `Replica` stopped pruning at the seal. `Repair` and `Recovery` put all that they had in one message.

**Fix.**

| | |
| --- | --- |
| records for peers | Each peer may have its part of 24 waiting. Counting all of the owner's claims, as the review suggested, would let those of dead lanes end the service |
| after the seal | The lanes go on pruning, ten times a second. `Evidence` keeps what stands behind this process's report and its latest cut, and is never stored |
| certificates | `CertificateServer` answers with the first few in each lane and the tip, in messages of 256. A larger message is dropped unread |
| recovery | An answer has as many owners' lanes as fit, and says where it stopped. The asker goes on from the earliest stop, so each owner has q-1 answers. Without liars it is still one round |
| the log | A proposal's body is kept only for this view and the next, and a certificate has at most 31 votes, which bounds a status |
| the link | A message that is still too long is logged and left out |

Pruning in every event after the seal was tried first. A reply could then be forgotten before the close had looked at it. Saving only with the pruning
failed `ClosingTest`, so a page after the seal has just the certificates that a report would rely on.

What liars could still cost after that is in [reports-fill-heap.md](reports-fill-heap.md) and [liars-signatures.md](liars-signatures.md).

**Cost.** A report or cut with more than about 12 points in a lane that a peer lacks takes it another 100 ms for each 12.

**Tests.** `HoardedCertificatesTest`, two cases in `AgreementTest`, `NetworkTest.aMessageThatIsTooLongIsLeftOutAndTheNextArrives`, and in the simulator the lie `hoard`, the invariant
`messages-stay-small` and three planted bugs.
