# `doctor` allowed a stop that a cut link between two peers made fatal

**Found by** an independent model tester of [the fix for readiness](ready-when-not.md).

**How it showed.** Of four validators, 2 and 3 could not reach each other. `doctor` on 1 said that stopping it leaves a quorum, and `exchange ready` that one was to spare. After the stop no auction opened.

**Cause.** Both counted the validators that are ready, and each of those had counted the one that was about to stop.

**Fix.** `doctor` looks for a quorum of the others that each hear a quorum among themselves. `exchange ready` has k to spare only if q+k validators each hear q+k.

**Cost.** None.

**Test.** `ReadinessTest.peersThatHearAQuorumOnlyWithThisOneAreNoQuorumWithoutIt`, `ReadyTest.aCutLinkTakesOneFromThoseToSpare`.
