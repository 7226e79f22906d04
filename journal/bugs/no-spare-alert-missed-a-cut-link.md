# The alert for no validator to spare missed a cut link

Found by an independent model tester who played an exchange's week. `exchange ready` said "0 to spare" while the calendar's metric said 1.

**Cause.** The calendar worked the figure out again from two others.

**Fix.** `exchange ready --json` has `spare`, which the sentence and the metric both show.

**Cost.** None.

**Test.** `ReadinessTest.peersThatHearAQuorumOnlyWithThisOneAreNoQuorumWithoutIt`
