# A healthy validator thought that it was cut off

**Found by** the simulator (seeds 10068084 and 10260357).

**How it showed.** In a quiet auction the owner answered `Pending` and `no_quorum`, though a quorum was up.

**Cause.** Peers that have certified a batch may say nothing more until their next heartbeat, which is later than the silence that counted as a cut-off.

**Fix.** Once the batch has a certificate, the silence must last twice as long. This is e23403d's fix, which was reverted for [another bug](false-refusals-use-up-an-outage.md).

**Cost.** A validator that is cut off just after a certificate keeps its clients 160 ms longer.

**Test.** `TimelyReceiptsTest.peersWhoCertifiedABatchAreGivenUntilAHeartbeatBeforeTheClientIsSentAway`.
