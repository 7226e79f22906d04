# Traders' reads made the rush miss bids

**Found by** the first days [with reading traders](../cost-of-lines.md#reads-changes-and-faults). They missed 43,000 to 67,000 bids and broke `progress`.

## The cause

It was traced with processor time by thread, and with a flight recording of the load. Seven validators shared three cores, and the load had two others.
Every one of 2,000 accounts read: `--validators 7 --scale 0.05 --seconds 40 --seed 8201 --reading-programs 100`.

| whose fault | what |
| --- | --- |
| the validator | The thread that answers reads was its busiest, with 43 s against the core's 34, and had the same priority as the ticks. An answer checked the question's signature, and then the entries' |
| the client | After 100 ms it asked every validator, and a busy one ten times a second. So a slow cluster was asked more |
| the client | It signed once for each validator. Answers that came together each had their entries checked, though those were the same |
| the rehearsal | Commands shook hands on the event loops that carried everyone's bids, with no bound on their files. That gave a rush wait of 13 s with no bid missed, so receipts were most likely lying unread |

The first guess, that each read returns the account's whole history, was wrong. It returns what the asker does not list.

## The fix

| change | why |
| --- | --- |
| The reading thread rests as long as it has worked for each 100 ms that receipts take, down to an eighth of a core (`Rests`) | More reads then wait longer, and take no more from the ticks. Past the queue's bound they are refused unparsed |
| A question's signature covers only the cluster, the auction and the validator, which remembers it | It is checked once, even by a command that connects anew. A question could always be replayed to its validator, so this gives nothing away |
| A validator checks entries only for a client that has been shown a forgery | The client checks them anyway |
| A client asks the rest only once 2q - n have answered, or after 4 s, and doubles its wait for a busy validator | With fewer answers the rest cannot make a quorum |
| In a rush the reading thread gathers questions for up to 10 ms | An answer woke three threads |
| The rehearsal's commands have event loops of their own at a niceness of 10, and half of the files | A real one has its own machine |

A niceness of 10 for the reading thread was considered and not built. A new bid waits for its read, and on full cores such a thread
[gets next to nothing](newcomer-starves.md). Nor was a cursor for each validator, since only the largest accounts list much.

## The figures

Each row is one run, and none is left out. An account reads again only when its last reads have ended, so quicker reads are more reads.
These ran on the seven validators, on a machine whose other cores were busy.

| version | readers | missed bids | rush wait, ms | reads | with no quorum | the reading threads' time for a read, µs |
| --- | --- | --- | --- | --- | --- | --- |
| before | none | 0 | 483 | | | |
| before | programs | 3,084 | 2,806 | 16,054 | 48% | 2,690 |
| all but the gathering | programs | 359 | 1,546 | 65,166 | 0 | 296 |
| the same | programs | 607 | 1,388 | 55,702 | 0 | 303 |
| with the gathering | programs | 886 | 1,694 | 76,304 | 0 | 279 |
| before | commands | 0 | 13,001 | 14,504 | 74% | |
| all but the gathering | commands | 742 | 1,116 | 14,056 | 85% | |

The gathering's gain is too small for these runs to show. The other changes were not measured apart.

These had 21 validators and the load on 32 cores that ran nothing else. The command was `benchmarks/whole-day.sh --scale 0.333 --seconds 40 --seed 8203`,
which is a third of the day in a third of the time. Before is 451afdc1, and after is d65d3628, which lacks the gathering.

| version | a tenth read as | missed bids | last safe moment, ms | rush wait, ms | results, s | reads | with no quorum | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | | 274 | -330 | 769 | 7.6 | | | held |
| before | programs | 30,791 | -2,320 | 3,629 | 19.5 | 26,254 | 0 | `progress` broken 39 times |
| after | programs | 3,920 | -650 | 1,539 | 8.4 | 44,868 | 0 | held |
| after | commands | 489 | -390 | 1,053 | 8.8 | 12,082 | 17% | held |

The reading threads' time for one read fell from 8.2 to 1.3 ms, and their peak from 7.7 cores to 2.6. In the run that broke the promise, the host kept
the cores waiting for 24 s in all, and in the others for under 2.

## A cheaper read, and the whole day

A profile of four validators with half of 6,000 accounts reading showed three more costs. Each figure is from one run, in ms of processor time a second.

| cost | before | after |
| --- | --- | --- |
| a validator looked each of an account's entries up in the asker's list. It now merges the two, and searches from the latest entry back | 26 and 34 | 14 |
| it read its thread's time three times for each answer, and now once in a millisecond | 10 and 13 | about 1 |
| the client signed for every validator in each read, and now keeps the signatures | 60 | under 10 |

The load's largest cost, 160, is checking its own bids, which a real folder would have listed as known.

Then `benchmarks/whole-day.sh --seed 9341` ran on f1eabfab, once with `--reading-programs 10` and once without. The host kept the cores waiting twice as long as on any of the days [with lines](../cost-of-lines.md),
and even the day without readers missed bids. So **these runs do not show that reads are cheap enough**, and they need repeating.

| readers | missed bids | rush wait, ms | CPU per bid, µs | reads; with no quorum; their median wait | verdict | host wait, s |
| --- | --- | --- | --- | --- | --- | --- |
| none | 25,514 | 5,575 | 1,799 | | held | 889 |
| a tenth | 68,578 | 5,726 | 1,863 | 152,760; 0; 60 ms | held | 755 |

## On separate machines

On 21 machines with four cores, 4,000 readers took the standard day's rush wait from 244 to 775 ms, and 162 bids were missed. Apart from the first seconds, the waits were alike until
4 s before the close. Then validators had about 2.5 cores busy at normal priority, against 1.8 without readers, and the load machines 2.8 against 1.7.
These are a validator's mean seconds of processor time for the day, from one run each.

| thread | no readers | readers |
| --- | --- | --- |
| indexing and answering | 0 | 7.5 |
| the bids' event loops | 9.6 | 16.3 |
| handshakes, and strangers' requests | 7.2 | 11.9 |
| proofs and passes | 2.0 | 3.6 |
| the core | 24.3 | 26.1 |

Nine more connections for each reader are 18% more than the day's 200,000, but their two threads took 68% more time. The client had two habits that add handshakes.

| habit | now |
| --- | --- |
| It hung up all but five connections once they were unused for 15 s, so the next read dialled nine again | In the last 3 minutes a client that is connected to a quorum stays so |
| When one answer was late it asked all seven other validators, most often at the peak | It asks two for each missing answer, and everyone after twice the time |

The first costs places: if all 40,000 traders read, a validator holds about 27,000 connections, for which it needs 1.1 GiB of free heap. The second doubles a read's wait when its spares are silent too.
**Neither has run on separate machines**, so it is not known how many of the 162 bids they save.

Small days showed no gain. Seven cold validators and the load filled four cores (`--validators 7 --scale 0.005 --seconds 70 --seed 4411 --reading-programs 50`, with `--own-connections`).
With seven, two spares are everyone, so only the first change could have shown. At `--scale 0.03` the old code missed 12,656 bids there and broke `progress` 6,406 times, which was not traced.

| version, run in turn | connections opened | rush wait, s | missed bids |
| --- | --- | --- | --- |
| before | 1,631; 1,248; 1,303 | 17.8; 2.4; 4.1 | 184; 0; 0 |
| after | 1,470; 1,273 | 17.8; 5.3 | 34; 0 |

## What the event loops could save

The marked test has a bid wait on its event loop behind reads. To see what putting those off would gain, four cold validators were profiled by processor time, with every account reading
(`--validators 4 --threshold 3 --scale 0.02 --seconds 30 --seed 8201 --reading-programs 100`). Other work shared their four cores. They missed 2,552 bids, and the last safe moment was 1,150 ms before the close.

| of 6,422 samples, from the processes' start | |
| --- | --- |
| the reading thread | 502 |
| the bids' loops: sockets, TLS and frames | 234 |
| the same: routing any request | 79 |
| the same: the bids' route | 51 |
| the same: the reads' route | 42 |

A loop knows a read only once it has decrypted it. So it could put off under 2% of the work, which would pass the test and save few bids.
Nor can reads get less: 98% of those before a bid already had no quorum, and a real trader's new bid waits for that read. On full cores either choice costs somebody's bid.

**An attempt that failed.** It was built all the same, for frames and for HTTP: a read was routed only in a short turn after the loop had looked at its sockets. The marked test passed, with its reads sent to their real address.
The same day, with `--seconds 25`, then ran on four cores of a busy machine. Each pair ran in turn.

| | missed bids | reads that ended before a bid |
| --- | --- | --- |
| as it is | 276; 3,697; 3,492 | 7,584; 3,697; 2,595 |
| with reads put off | 624; 3,193; 4,245 | 4,170; 2,557; 2,176 |
| no readers, one run | 580 | |

It saved no bids that these runs can show, and fewer reads ended in each pair. They are too noisy to judge it, since the day without readers missed more than one with them. It was taken out because the profile says that it can save little.

## What is left

- **On a full machine, reads still cost some bids of the last 650 ms.** In the run with programs, making the reads took up to 4 of the 32 cores. Their packets
  also share the validators' event loops with bids, which then peaked at 2.2 cores against 0.7. No rest applies there.
- A handshake costs a validator about ten times what an answer does, and the client as much. One machine cannot play thousands of commands in a rush, so many of
  theirs still get no quorum. Only separate machines can show how real ones fare.

## Tests

`RestsTest` holds the share of a core in simulated time, and `CheckedAskersTest` counts the checks. `EntrySearchTest` counts the questions to slow and to busy validators.
`UpkeepTest` counts the connections that a reader keeps.
