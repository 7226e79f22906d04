# A bar that all held was lost in a long outage

Known since the limit of 10 s was chosen. If no quorum voted by then, a suspension, revocation or change of lots missed the close.

**Cause.** Nobody could show when it had been given. **Fix and cost.** Holders sign and swap [sightings](../sightings.md).

**Tests.** `HeldBarsTest`, and on real processes `LostQuorumTest.soDoesOneWhoseQuorumReturnsMuchLater`.
