# Ticks: one message for each peer, and a receipt in five delays

## The problem

On a whole day with a client for each account, 1.2.0 had a median wait of 162 ms and a rush wait of 588 ms on
21 four-core VMs, 20 ms apart. A receipt waited for a clock's beat, and then for two rounds with one batch in flight.
A client's second copy of a bid went into a second lane, so hedging under load made the load worse, and copies counted against no limit.

## The designs

All rows are a quarter day with the full day's peak (375,000 bids in 30 s, 53,000 a second at the end), one run each. Two to five
of the 21 machines lost half a core or more to their neighbours in every run. The median is that of a second in the middle of the day.

| design | commit | clients | median, ms | worst second's 99.9% | CPU per bid, µs |
| --- | --- | --- | --- | --- | --- |
| 1.2.0's lanes with the beat removed | 4681ce7 | own, old policy | 113 | 401 | 2,645 |
| ticks, the owner fixes the stamp (SIX), untuned | 1092542 | own, old policy | 142 | 914 | 2,401 |
| ticks with aims (FIVE), untuned | 2b31548 | own, old policy | 117 | 1,082 | 2,414 |
| the same | 2b31548 | shared | 117 | 504 | 2,137 |
| FIVE, with work taken off the tick | before b85e313 | shared | 100 | 362 | 2,167 |
| the same, with the store's and the links' changes | b85e313 | own, new policy | 94 | 618 | 2,373 |

Lanes without a beat were better than the first ticks, which I had not expected. They lost on what they cannot do: a copy still
costs 21 disks, only the owner can give a receipt, and they had the highest CPU. [Performance](../docs/performance.md) has the final figures.

At 4ff8beb I compared the tuned code with and without aims, on the same quarter day, one run each:

| clocks | without aims (SIX): median, rush wait | with aims (FIVE) |
| --- | --- | --- |
| set | 113 ms, 342 ms | 94 to 104 ms in five runs with one fault or burst each; 364 ms with the leader silent |
| 50 ms apart | 113 ms, 385 ms | 114 ms, 443 ms |

Aims take about 15 ms off the median while clocks are good, and nothing otherwise. They do not shorten the tail, and may lengthen it. They stay, for the median.

## Where a tick's time goes

A receipt is the client's round trip, half a tick of waiting, and about three ticks. So every millisecond in a tick counts three and a half times.

| part of a tick, median ms | first version | tuned | floor |
| --- | --- | --- | --- |
| the network, with its tunnels and two thread hops | 13 | 12 | 10 |
| waiting for stragglers once 14 have come | 2.2 | 2.1 | 0 |
| from the tick's start to its message | 5.7 | 3.3 | one sync, 1.1 |
| the tick | 24 | 18.9 | 11.1 |
| from proposal to receipts | 72 | 52 | 32 |

On these machines every tick starts with cold caches. Checking 14 signatures costs 0.4 ms there, and 0.09 in a loop.

## What each change gained

| change | gain |
| --- | --- |
| Aims | 25 ms of the median. About 94% of batches meet theirs. A miss costs two ticks, because the usual cause is a batch that missed a tick |
| Drain the inbox while gathering, sign during the sync, make the batch after the sync, keep acks encoded, and space ticks by signing time alone | together 24 to 20 ms a tick, and 17 ms of the median. They were not timed apart. The old spacing rule alone had held ticks 19 ms apart |
| A prepared log file with direct writes, and flushing the tick at once | with the new client, 6 ms of the median |

## The peak of a whole day

A quarter day hid the worst problem, because share work there has no backlog. These are whole calm days with a client for each account,
one run each. *Queued* is the median from a bid's arrival to its batch, in the last 3 s.

| change, each on top of the one before | commit | median of the last second, ms | queued | rush wait | missed | results, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1.2.0, for comparison | 1e7b277 | 179 | | 781 | 0 | 5.0 |
| share work takes whatever receipts leave | 62336da | 493 | 66 | 1,800 | 10,260 | 3.4 |
| `ShareWorkBrake` | d2b05b8 | 186 | 47 | 922 | 269 | none, see below |
| four connections for each client, not eight | d2b05b8 with 3153b75 | 188 | 47 | 1,068 | 6 | 4.9 |
| entries are checked earlier, and five connections | d998b84 | 136 | 22 | 548 | 3 | 3.9 |

- **Priorities do not protect receipts.** At niceness 10, share work took 0.9 of a core at the peak, the machine was 90% busy, and a
  tick's flight grew from 17 to 30 ms. Stopping it costs 0.5 to 1.5 s of results, and I paid that.
- **The brake's two numbers.** Braking for the last 3 s and not 6 gave results in 3.6 s against 3.9, and missed 37 bids against 3, so it stays at 6.
  An outage just before made seconds seem usual and switched the brake off. Leaving such waits out took `hung_links` from 1,997 missed bids to 4.
- **Entries missed their tick.** Their check began with the tick's sync and was meant to hide behind it. At the peak it took longer, so
  nearly every entry waited a whole tick more. It now starts when the tick begins to gather, and between ticks once 32 are waiting.
- **A slow validator drowned in old ticks.** Three that ran a tenth of the time served the result 46 s late. A tick that has waited a second
  for the core thread is now dropped, and they then served it in time.
- **I crashed all 21 validators.** To save signatures, c213d37 stopped acking a record that had met its aim, and so also stopped claiming it.
  A stamp could then become later at the cut, and the tally threw. I had run the lanes' tests and too few simulated days. Seed 17 and the run
  at d2b05b8 both showed it, and fc5d4ef claims without signing.

## What did not help

| idea | result |
| --- | --- |
| No wait for stragglers | ticks of 17 ms, and receipts 5 ms sooner for the quick lanes. More batches missed a tick, so the median stayed at 99 and the tail grew from 362 to 573 |
| Acks to the owner only | half the bytes and no shorter tick. Copies then had to ask, and the 99th percentile went from 201 to 299 |
| `SCHED_IDLE` for share work | 109 ms against 107 |
| Half as many threads for share work | 96 ms against 94, and no better tail |
| Checking signatures whenever seven ticks had come | it took more CPU than it saved in waiting, since a group of 14 costs 0.4 ms and one of 42 costs 0.55 |

## Where this differs from the starting design

- **A certificate is 14 whole lists of votes**, not 14 Merkle paths. All of a tick's certificates share the lists, so making one costs
  nothing, and a tick stores about 20 KB and not 100. Certificates are sent only to a peer that asks.
- **The owner's record is its request for acks.** It always records its certificate's stamp in the next header, and voters ack that
  record only if the batch missed its aim. So the six-delay path stands behind every aim, and the final stamp is when validators stored the batch, whatever margin its owner aimed with.
  The price is that a receipt's stamp is usually about 10 ms later than the revealed one.
- **Acks are not stored.** A day's would take 170 MB. Each validator remembers a second of them, and asks again for older ones.
- **The shard attests its cut.** Reports and cuts then carry only numbers and stamps, about 3 KB, and certificates travel only where one is missing.
  That costs two delays at the close, and leaves the log one certificate to check for each shard.
- **No records across lanes.** A dead lane keeps its few claims until the close, and the cap for each owner allows for that.
- **No five seconds of distrust** for an owner that sat on a copy. An entry waits once in any case, so liars in turn gain nothing.
- **A proposal does not wait for the disk.** It promises nothing, and a restart opens a new lane.

## Wrong guesses

- I looked for a way to put the stamp in the header and do without records and claims. A batch that arrives late must then be refused, and
  its lane must fork or end. On real machines that happens every second.
- I allowed for mixing two kinds of ack on one stamp, by the wall clock and by the signed floor. A validator that lost its disk could then
  come back with its clock below a stamp that it had acked. So aims go by the wall clock, and records by the floor.
- I estimated a tick's fixed work at 1.5 ms of CPU, from warm benchmarks. It is nearer 7 ms, which is why CPU per bid did not fall.
- The first whole day with the new client collapsed: 50,587 bids missed, and a rush wait of 3,957 ms. Copies were cheap for disks, as designed, but
  not in packets. Its timers were set for an 80 ms receipt, so at the peak nearly every bid sent two copies ([the client's policy](client-policy.md)).

[Shorter ticks](shorter-ticks.md) has the later work on the peak. [The review](tick-review.md) lists the holes that an independent reader found, and [room](room.md) has the limits.

## How acks agree on a stamp

Processes may collect different votes for one batch, yet a receipt needs q acks of the same stamp. So the lane's owner writes an estimate in the batch's header, which is its *aim*, and each process rounds its own stamp up
to the aim or to a step of 16 ms after it. The owner then *records* its own certificate's stamp in a later header, which the others check. If their acks differed, they ack again by that record.

A batch's final stamp is never later than its receipt's, and a process dates its votes after every stamp that it has acked.
So within a shard, a bid that is sent after another has its receipt ranks behind it, even if the clocks differ.

On full cores, the checks of other lanes' signatures yield to slow receipts in the last 2 s.
