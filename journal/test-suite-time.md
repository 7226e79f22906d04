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

## Parts side by side, and a quick check

By 5.0.0 a whole run took 25 minutes, and there was nothing quicker than naming classes. Each module's tests waited for those of the modules below it, and the web tests, Python's and the replay for all of those.

| option | why not, or why |
| --- | --- |
| `mvn -T` | it never starts a module before those that it uses have run their tests, and the modules are nearly one chain |
| one last module that runs every test in one pool | tests find their files from their own module's folder, and would all have to change. Not built |
| **compile once, then one Maven for each module** | built. `-Donly` skips the tests of the modules that it uses, so nothing is installed. Each Maven costs about 10 s of CPU |
| a tag on each slow class | about 100 files would change, most of them while they were being rewritten |
| **a list of slow classes, for Surefire's `excludesFile`** | built. A new slow test is quick until someone lists it, which costs time but drops nothing |

The linters compile into `target/lint`, so they are no longer before the tests.

Real clusters are the risk. At a load of 90, `SeveralDaysTest` found bids passed over, as it should on so slow a machine.

| option | what happened |
| --- | --- |
| all parts at once, with three levels of `nice`: the rehearsals, the other real clusters, and what reads no clock | its one run met other work and a host that took 37% of the processor time. The load reached 390, 18 tests with real clusters failed, and it was stopped. That proves little, but `nice` cannot help against a host, and the parts alone had some 20 clusters up |
| **four stages: what reads no clock, the rehearsals alone, the other Java clusters, and the web with Python and the linters** | built. It is slower, since a stage waits for its longest part. Each part reports its CPU time, by which stages could be joined |

`HistoriesTest` is a part of its own, since it took 393 s of the 2,400 that `cli`'s classes took, and could start last.

These were measured on 11 of 32 cores, with other work keeping the load at 40 to 90:

| run | wall, s | CPU, s |
| --- | --- | --- |
| `./gavel check`, three parts at a time, before three more classes were listed as slow | 241 | 1,197 |
| its longest part, `core`, in two JVMs | 236 | 393 |
| all of `cli`, in two JVMs | 1,207 | 1,699 |

Ports needed no new scheme, since each JVM already claims blocks of them by listening. `cli`'s tests held at most 86 of the 250 blocks in that run. `node`'s have a range of their own, and now fail if they use it up.

Two tests failed by chance meanwhile. One was [the vector code](bugs/vector-code-never-warm.md). The other was `PrefixTest`, which cuts RocksDB's manifest short, and failed once because a table that the shorter one names was gone.
A compaction that finishes before the close would do that, so the test now puts those tables back.

## The first whole run in stages

581172c6 took 1,394 s on 32 cores, with the oracle's search, four recorded days and the start of another run beside it. So the target of 12 minutes is missed.

| stage | longest part | wall, s | that part's CPU, s |
| --- | --- | --- | --- |
| what reads no clock | `sim` | 242 | 2,605 |
| the rehearsals | `rehearsal` | 257 | 2,320 |
| the other Java clusters | `cli` | 331 | 1,567 |
| the web, Python and the linters | `web` | 432 | 1,968 |

All parts together took about 12,000 s of CPU, which is over 6 minutes of 32 cores. At one look during the third stage 63% of the cores were idle, so joining the last two stages is the next thing to try.

## The suite starved its own rehearsals

A later run took 1,949 s and failed in `SeveralDaysTest`. The rehearsals had the machine to themselves, but ran four classes at once. `SecrecyTest` starts 21 validators as processes, so about 40 JVMs could be starting beside a day of 3 s.
The two tests of secrecy took 500 s of CPU, and the other rehearsals 1,900. Secrecy moves its validators' clocks itself, and passed on four busy cores, so it now runs in the first stage. The rehearsals run two classes at a time.
The linters moved to the first stage too, which leaves the web room for eight files at a time where it had six. The gain in time was not measured by itself.

The reads of 5 s in that run's log need no starvation: three of `RehearsalTest`'s days take the quorum away at the close.

The last two stages stay apart. Joining them could save about 300 s, but each has tests whose close is 12 s away, and a failed run costs far more. The stages' longest parts are mostly waits for closes, so 12 minutes would take tests that move the clocks.

These failed by chance on busy machines:

| test | cause | change |
| --- | --- | --- |
| `WarmUpTest`, with a validator gone | The listing and the first bids took the practice auction's 3 s. The product's warm-up did not fail then, but practised a close with no bids | An auction that sells nothing is held again for twice as long, up to 24 s |
| `RollLiarsTest.oneValidatorSuffices` | A cold JVM took over 250 ms for the first answer, so the client rightly asked another | Only one answers, and a further question is allowed only for each 250 ms that have passed |
| the extract in `client.test.ts` | the same, after 300 ms | the client's timers stand still during its reads |
| the board's lines in `browser.test.ts` | Steps that miss a close of 30 s start over with one of 120 s, and a page waits only 90 s. Other tests that wait for a close had that fault too | `beforeClose` returns only once the close is as near as first planned |
| the spread of a burst in `BiddingTest` | Two validators answered it all before the other handshakes ended | the same bound, in simulated time in `BerthTest` |

The first four causes come from reading, and were not provoked again. `RehearsalTest`'s day with two sitters needs more than four busy cores for its seven cold validators: there 6bd8f80c passed over 211 and 169 bids, and 89dc48f5 68, 38 and none, though that run missed four.

On this schedule a0b84c4b passed in 1,469 s on 32 cores, so the target of 12 minutes is still missed. Its stages took 352 s (`sim`, with 5,269 s of CPU), 270 s (the rehearsals), about 490 s (`HistoriesTest` and the parts after it) and 307 s (the web).
