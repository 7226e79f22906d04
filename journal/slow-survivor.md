# A slow survivor

## The problem

With 7 validators gone, every certificate needs the slowest of 14. On separate machines one lost 3 cores in the last 1.4 s, and nearly every bid from then on missed.
On one machine the same shows with 7 validators: two are killed at -2 s, five share two cores, and signals let one of those run for 15% of the last 1.4 s. That day missed 2,704 of the 3,737 timely bids of its last 2 s.

## What a trace of its ticks showed

- The survivor's core thread got 0.027 of its 0.17 cores. Handshakes got more.
- It had 10 ticks in 2 s. One sync took 600 to 950 ms, and once a collection took a second, since each waking of a thread waited for a further turn on a core.
- Its peers each sent it a tick every 38 ms meanwhile, and reading those was much of what its core did.
- Peers told it that it lagged only with their heartbeats, and it then still took bids.
- The survivors refused 3,114 entries as `too_slow_for_client`, though no lane was quicker. An eighth of the healthy ones' core threads went into looking at each waiting client every 10 ms.

## The design

`Holdup` measures the time in which a process lacks a quorum's ticks, and lacks only a quarter of those that tick. A validator that is awaited for a third of the time is told so with each tick. If all are slow, most are lacking, and nobody is told.
It replaces the word that went with heartbeats. The word of half of the living, and of more than may lie, is still needed.

| | |
| --- | --- |
| the one that is told | refuses bids, standbys and the crowd's reads at once, and closes connections that would wait [behind their own address or a crowd](bugs/laggard-shuts-out-its-monitor.md). It keeps a 32nd of a core for the rest, and still takes orders and signs rolls. Near a close it makes no shares |
| those that tell it | tick half as often, keep their lanes going, and neither refuse entries as too slow nor copy them from lane to lane |
| all | `Niceness` orders the threads: ticks, then bids and urgent orders, the opening, handshakes and reads, and spare time. Reads had been level with ticks. During an opening, handshakes and reads have a 32nd of the cores beside idle ones, where they had up to a sixth |

A lane's last places are also spread only over the time that is left before the close. That changed nothing in `SlowSurvivorTest`, and was not measured on a real day.
With syncs of 1 s, `SlowQuorumTest` went from 339 missed to 216, and with two starved survivors from 72 to 56, but the clients' policy changed in between too.

## Each step

Timely bids missed at 15%, one run each, on a machine that other work shared. Each row includes those above it. The second was its cluster's first day, which is harder.

| | missed | the median wait of bids due 2 to 1.5 s before the close |
| --- | --- | --- |
| before | 2,704 | 2,547 ms |
| `Holdup`, the refusals, and lanes that go on | 2,505 | 2,279 |
| a higher niceness for all but the ticks' threads, set from outside | 1,969 | 257 |
| slices of 0.3 ms for those (`sched_setattr`), not kept | 964 | 248 |

The short slices gave the survivor no more ticks, 11 against 15, so their gain was taken for luck. They need a system call by number, and a recent kernel.

Then came half as many ticks and the rarer looks at waiting clients. These days are on an otherwise idle 32-core EPYC without AVX-512, with three clusters side by side (seeds 11 to 13) and three days on each, in the order of the rows.
The host kept the cores waiting for 730 and 554 s. Both builds also have the first of the readers' new pacing, and the build from before was not played there.

| the survivor runs | missed, all threads as before | missed, with the order of threads | rush wait, ms | the same with the order |
| --- | --- | --- | --- | --- |
| 50% | 722; 1,141; 1,002 | 202; 4; 1 | 2,044; 3,062; 2,253 | 1,377; 1,298; 858 |
| 15% | 51; 112; 1,505 | 81; 37; 45 | 3,097; 1,987; 2,099 | 1,595; 1,252; 1,444 |
| 25% | 25; 22; 21 | 0; 0; 0 | 1,576; 1,520; 1,152 | 911; 722; 783 |

A cluster's first day is its worst, whatever the survivor gets. Cold commands' median wait fell too, from 605-829 ms to 555-634, though handshakes now come later. Results took 3.0 to 4.4 s without the order, and 2.2 to 3.8 with it.
Bare clients were not played, and neither was a calm day. The smaller budget during an opening was in both builds, so it has no figure of its own.

## Wrong guesses

- That turning clients away would be most of the gain. By itself it gained nearly nothing, since what the survivor gave up went to its peers' threads on the same two cores.
- That priorities do not help, because raising the niceness of the port's threads alone had not. The checks of entries and of readers' signatures had stayed level with ticks.
- That the window was what stopped the lanes. With it open they proposed 4,161 entries against 2,888, and as many missed.
- That every read of the crowd could be refused. A read of an auction can need a quorum's answers, so the survivor still gives those.

## The cliff is still there

The days at 15% above had each followed an earlier day with a kill. These are at e93f90d2, on an otherwise idle 32-core EPYC without AVX-512, with three clusters side by side. The host kept the cores waiting for 3 to 16 s in all.
The first row is the day that first showed the bug, with its own seed. The others had a new seed in each run, and their days came in this order.

| timely bids missed, of about 3,700 | 7.0.0 | 6.0.0, alone on the machine |
| --- | --- | --- |
| real traders, the first kill, 15% | **799; 2,075; 2,230** | 1,732 |
| real traders, the first kill, 25% | 75; 89; 24 | |
| then 15% | 1; 516; 4 | |
| bare clients, the first kill, 25% | 2; 1; 11 | |
| then 15% | 0; 0; 0 | |

Every calm day before them missed none. So the first row is no better than it was, and real traders miss more than bare clients plus 1% in six of those nine days.

I suspected the code that a first kill makes the JVM throw away. On another machine, with AVX-512, that day missed 42 as it is, and 1,866 and 2,036 with `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0`. So those flags are no cure.
The survivor's core thread had 0.046 core on the good day, and 0.034 and 0.023 on the bad ones. On all three its compilers and its handshakes still took about 0.05 together.

## What stands in the way

- **The first day with a kill.** At 15%, as a cluster's first day, the final design still missed 2,074 on the shared machine, while builds ran on the load's cores. The compilers then took 0.4 to 0.6 of the survivors' two cores.
- **A refusal costs packets.** In `SlowSurvivorTest` the survivor can carry 92 packets a second, and refusing its share of the requests over TCP takes 114. Its ticks wait behind them, and 88 bids miss, all from the last 630 ms.
  With the packets of datagrams, 2 miss with refusals and 1 without. Only clients that no longer send to it would mend that, and most have not heard yet.
- **Niceness binds only within a scheduling group.** It gives nothing to a tunnel in another, and a validator that shares its group with other busy programs now gets less for its bids.

## Tests

`HoldupTest`, `StrainTest`, `ReliefTest`, `HandshakeStormTest`, `CoresForReadsTest` and `SlowSurvivorTest`. No test shows the order of threads.
