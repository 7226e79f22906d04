# The time of the test suite

A whole run took 16 to 20 minutes on 32 cores. Maven builds the modules one after another, so nearly everything is on the critical path.

| part of the slower run | s | why | change |
| --- | --- | --- | --- |
| compiling, with the linters | 175 | Error Prone, on one thread | none |
| tests of `rehearsal` | 417 | `ClientPolicyTest` took 297 s on one thread, the last 205 s alone | the classes marked `@OnAllCores` run their tests side by side, after the real clusters. They need 1,440 s of CPU, and their longest test 57 s |
| tests of `cli`, `node` and `core` | 286 | four classes at a time, 1,005 s in all | six at a time |
| the web tests | 244 | `desk.test.ts` alone took that long, and every file first waited about 30 s for a second build | its tests that wait for a close have their own file, six files run at a time, and they use the build that Maven has just checked |

The web tests still run after Maven's, and the simulated days after the real clusters: on a machine with a load of 100, `YearsTest`
missed a close. For the same reason `rehearsal` keeps to four real clusters at a time.
