# A handover to a cluster that still runs 4.0.0 strands every account

**Found by** an independent model tester of the operator's tools. It is not fixed.

**How it shows.** 4.0.0 has made both clusters, and only the old one is upgraded. `hand-over` ends its log, and exits with 1 because the heir refuses the state. Once upgraded, the heir fails to start: "block 1 does not follow block 0".

**Cause.** `Handover` does not ask which release the heir runs. 4.0.0 cannot decode the state, and logs `bad_inheritance`. 5.0.0 replays that order as accepted, although its ledger has the old rules, and so arrives at another block.

**Test.** `UnupgradedHeirTest`, which is expected to fail. It covers the replay, and not the missing question.
