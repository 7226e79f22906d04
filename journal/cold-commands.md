# Cold commands in the rush

## The problem

On the real day with 7 validators silent from 3 s before the close, cold commands had 45% of the misses with 2% of the rows. On the calm day 221 missed, and 201 bids were passed over.
The reports' waits by second showed more than the totals had. With 7 silent, no command that was due in the third second before the close got in, and three quarters of the second before that waited for the result.
So silent validators' addresses were not the main cause, since two commands in three meet none.

## The causes

The load host now logs when a slow command had its first read, when it had stored its entry, and when it had its answer. The second step, which should ask nothing, took 2 s of a starved command's 3.4.

| cause | remedy |
| --- | --- |
| An extract served the command only within 1 s of its *question*. A slower one was thrown away, and the command read again | the second counts from its arrival |
| A reading of the time that took over 1 s was taken once more, by another roll | not in the last two minutes, unless the order against another machine is unclear |
| A command that overlapped another asked 7 validators for that one's receipt, before sending | in the last two minutes, an entry that this machine sealed in the last 5 s is left to its own command |
| A roll's jobs queued with the checks of batches, and after the close behind the whole opening | they are urgent, one at a time |
| Handshakes had an equal part of a budget that was at its floor | they, the questions' signatures and the extracts go first, and may always have an eighth of the cores |
| A reader waited 300 ms for a silent validator, and then asked both it and the next | it dials on after 150 ms, and asks only the first that opens |
| A validator that said it was at work was given 1.5 s, and one whose call had failed was never asked again | 0.6 s, doubling twice; and again once all eight have been asked |
| The rehearsal gave `bid place` an amount that its line had had before, which it rightly stops as a stale file | such a row goes by `bid put`. These were the bids that were "passed over" minutes before the close |

The first three each made a slow cluster's load grow with its slowness.

## The figures

Separate machines, one run each, on different machines and with other changes in between. So no remedy's gain is known alone.

| cold commands, without the 50 accounts that start processes | fb01c08a | 3bb8cc3c | with datagrams, and laggards that shed |
| --- | --- | --- | --- |
| calm: missed; 99%; requests; connections | 188; 4.1 s; 6.1; 2.0 | 4; 1.5 s; 3.6; 1.25 | 0; 0.86 s; 3.3; 1.16 |
| 7 silent: the same | 1,210; 21 s; 5.9; 2.1 | 203; 6.4 s; 3.6; 1.4 | 10; 1.2 s; 3.3; 1.23 |
| real processes missed, of about 350: calm; 7 silent | 33; 29 | 20; 30 | 14; 21 |

The second day with 7 silent had three starved survivors where the first had one, and missed 15,474 bids in all where the first missed 2,729. The third missed 31, all of them cold.

In `RehearsalTest.alsoWithColdCommands`, on four starved cores, the first three remedies together took the second step from about 2 s to about 0.1 s. The test passes on 32 cores, and still fails on those four.
On a busy shared machine, 7 validators with 2 silent showed no gain from the next four remedies: 13 of 6,087 commands missed before, and 15 after. Their rolls never took a second, so that day did not have the fault.

The targets were none missed, and 99% within 1 s. They were met on the calm day, **and missed with 7 silent and by real processes.** A calm command needs nine round trips of 20 ms at the least: two for the handshake, two for each roll and three for the receipt.
It takes 480 ms, of which about 150 are waits for the next call, and about 140 are calls and votes that wait for a tick. Those shares are by count, and were not timed.
Calls could be sooner only by being more, and each costs every signer.

## Real processes

They are now nearly all that misses. `bid place` took 1.2 to 1.4 s of processor time, and the rehearsal ran it at low priority on a load host that was two thirds busy. Its median there was 1.6 s, and its slowest took 5.
No trader's machine is like that, so the rehearsal now gives it the usual priority. A log of class loading showed what the ahead-of-time cache lacked.

| each by itself, in turn on four shared cores | processor time, s |
| --- | --- |
| **picocli's classes are copied into a later format,** since the cache takes none of Java 5's | 1.38 to 1.28, in five pairs |
| **records are encoded by reflection,** which leaves 69 of 560 lambda forms to be made | 1.41 to 1.27, in eight pairs |
| flags alone, beside the first: native reflection; no customising of method handles; later compilation | 1.35; 1.50; 1.38, against 1.38, in six runs each |

The first was reverted as too small, and brought back with the second. Together they took `bid place` from 1.78 to 1.49 s in ten pairs, on a busier machine. A book of 4,000 rows took 6.4 and 6.3 s, and its list 3.0 and 3.3, in three pairs.
The price is a second way to run a record's codec. None of that was timed on quiet cores.

### The rest of the second

This is `bid place` against 21 validators, in an auction of 2,000 lots, sampled each millisecond by async-profiler and perf on a busy machine.

| ms of processor time | before | |
| --- | --- | --- |
| the quick compiler | 720 | the cache held the methods' profiles, so each command began by compiling all that any of the training's eight had |
| the thread that replays those | 30 | it is woken for each class, also if there are none |
| the JVM's start | 120 | 80 load and link the cache's 4,300 classes |
| Netty and TLS | 200 | 70 open all 75 jars for a `ServiceLoader`, and 40 start the JDK's own TLS, which Netty only asks whether it has version 1.3 |
| Jackson | 115 | 30 load locales for a date format that is never used |
| linking what the cache cannot hold | 100 | records' `equals` and `hashCode`, type switches, and lambdas that the training never met |
| picocli | 90 | 11 proxies for annotations |
| decoding, mostly the listing | 85 | |
| arithmetic | 55 | it uses no vectors, and builds no table before the bid |
| the launcher's shell | 25 | |
| all else | 300 | nothing over 25 |

On four cores the JVM reaches `main` at 0.15 s, has parsed the words at 0.38, dials at 0.55, has its extract at 0.65 and sends at 0.70. So the arithmetic, which I had suspected, is 3%, and nearly all is the first use of some class.

`benchmarks/ColdSpeed.java` gave each of these eight commands in turn, on two cores of a quiet EPYC. The figures are the medians of an account's second command, in three runs.

| | processor time, ms | on the wall, ms |
| --- | --- | --- |
| 6bd8f80c | 1,218; 1,244; 1,222 | 733; 755; 714 |
| **no profiles,** a training with three validators and a real command's words, and no Vector API | 1,025; 1,095; 948 | 650; 708; 632 |
| that, and the cache is not relocated | 928; 979; 1,001 | 608; 663; 684 |
| that, and four times the compiler's thresholds (dceb8479, reverted) | 992; 978; 901 | 672; 691; 625 |
| ten times instead | 1,016; 975; 967 | 697; 685; 681 |
| four times, and a young generation of 96 MB | 918; 979; 995 | 657; 691; 669 |

Only the bold one stays, and takes a sixth off. Higher thresholds halve the methods that are compiled, but their gain is inside the spread of these runs. They also took a later `bid set` of 10,000 rows
from 4.8 to 5.0 s, and once 5.7, to 5.4 to 5.8, and once 4.9.
Not relocating touches 18 MB less, but gained no time that I could measure, and gives up the randomness of those addresses. The other losers were only flags.

| not built | why not |
| --- | --- |
| one merged jar beside the cache, for about 50 ms | after an upgrade that kept the files' dates, it would run the old release |
| lower thresholds for the arithmetic alone; less inlining | no gain in seven runs each |
| parsing the words and the three JSON files by hand, for about 200 ms | a second parser for each |
| a native image | it needs another toolchain, and a build for each system |
| a process that stays, and serves the commands | that is the desk |

**The target of 1 s is still missed by a real process.** Its floor is an empty JVM's 50 ms, 55 of arithmetic and the nine round trips. It takes 0.65 s with no distance, and the round trips and the waits for two roll calls add about 0.4.
On separate machines at 04dc35e3 its median was 1.1 to 1.2 s and its 99th percentile 2.6 to 2.8, and 1 and 2 of 351 missed. At 6bd8f80c those had been 1.5 s, 5.4 to 5.7, and 5 and 10.
But the processes had by then been given load hosts of their own, and the machines differed, so that is not this change's gain.

## A starved validator that every quorum needs

On the second day, outlooks had steered bids off the three starved survivors, which sent 13,000 segments a second where the others sent 75,000. But new clients have heard no outlook.
Each of the three still shook 140 hands a second and called rolls, with 1.8 cores left to it. Urgent workers took 0.3 of those, where they had taken about 0.15 before they had the rolls.

Peers whose receipts are slow now tell their laggards so. One that hears it from half of the living keeps a 32nd of a core for handshakes and reads, and readers dial past it.
Calls are also half a receipt's wait apart, between 150 and 500 ms.

| option | why not |
| --- | --- |
| it judges its own lateness | its delay was mostly in its packets, and a process cannot see that |
| it goes by stolen time | if all are short, all would shed |
| it refuses connections | a spare's probe, or an urgent order, would take it for gone |

On one machine its gain could not be told from the host's noise. Seven cold validators shared 12 cores of an EPYC without AVX-512, two were silent, and one survivor ran 40% of the time
(`COMMANDS=4 FIRST_FAULT=-12000,slow,leader+2,40, benchmarks/starved-day.sh 0-11 12-31 --validators 7 --threshold 5 --scale 0.03 --seconds 30 --faults silence_spare`, seeds 410 to 412, in turn).

| | missed | rush wait, ms | cold commands' 99% | the host kept the cores waiting, s |
| --- | --- | --- | --- | --- |
| 371af45e | 1; 0; 0 | 3,209; 3,860; 1,333 | 3,832; 8,221; 1,744 | 164; 179; 64 |
| 6d173da5 | **8,897**; 0; 1 | 18,711; 1,248; 1,197 | 32,948; 1,470; 1,375 | 601; 13; 37 |

The waits follow the last column. In the run that collapsed the host was starving everyone, and these runs cannot rule out that shedding made it worse.

Liars cannot name a validator alone. With honest peers' help they can name some that are nearly the latest, which costs those only their new clients.

## Wrong guesses

- That a TCP handshake tells dead from busy. A paused process's kernel completes it, and so does the rehearsal's silence.
- That waiting for ticks made rolls slow with 7 silent. Nothing rides once ticks are 60 ms apart.

## Tests

`RollLiarsTest`, `ExtractsTest`, `ReadBudgetTest`, `StrainTest` and `RehearsalTest`. Nothing but the last shows the extract's second, or the roll's priority.
