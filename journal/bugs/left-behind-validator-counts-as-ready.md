# A validator that the new rules have left behind counts as ready

**Found by** an independent model tester of the operator's tools. It is not fixed.

**How it shows.** Three of four validators upgrade, and a week later adopt `v5`. The fourth, on 4.0.0, stays at log height 0 while the others reach 7. `exchange ready` still gives one to spare, and `doctor` says that stopping
another leaves a quorum. Once that one has stopped, `bid place` fails, and `exchange ready` exits with 0.

**Cause.** 4.0.0 does not report whether its log is confirmed, and `Health.lacksLog` takes that silence for a yes. Neither `Ready` nor `Doctor` compares a process's protocol with the ledger's edition.

**Test.** `LeftBehindTest`, which is expected to fail. It covers `doctor`, with a stand-in for the old release.
