# Slow rounds, and bids that were held up

## The problem

With a slow disk in every quorum, bids from 8 s before the close were refused while the last second's counted. On separate machines, 7 silent validators and two starved survivors cost 42,238 bids, while the others sent fewer batches than before.

## How it was measured

`SlowQuorumTest` runs 21 real validators and the real client policy in simulated time. The crowd is a hundred times smaller than the real one, and so are the batches and queues. From 7 s before the close, 8 disks take longer over each sync.
The figure is how long before the close the earliest missed bid was due. A vote waits for the sync under way and then for its own, so the floor is one to two syncs. Each row has one seed, and includes those above it.

| step | what the trace had shown | syncs of 300 ms | 1 s | 2 s |
| --- | --- | --- | --- | --- |
| before | | 4,244 | 6,970 | 6,983 |
| a window on entries, and an owner proposes during its own slow sync | a lane stopped 600 ms after a batch, until its *receipts* came. A slow owner made one batch a sync | none missed | 5,046 | 6,956 |
| a window on time in its place | the window on entries went by the last 3 s, which in a rush are far quieter than the next | | 3,045 | 7,034 |
| collectors keep votes that still lack a quorum, and a store waits a twentieth of a slow sync for the next tick | 32 lists of a quick voter are 1.2 s. They were forgotten before the slow voter's came, so nothing was certified until the owner asked again. And a tick that missed a group waited for two syncs | | 1,249 | 6,886 |
| a voter fetches the certificates behind records during its sync | it had asked only after two ticks in vain | none missed | 1,253 | 6,799 |

The clients' policy changed between the second and third rows too. The last step shows no gain here. It stays because the trace had such voters blocked for two further syncs.

On four real cold validators that shared four cores with the load, `--faults slow_disks` at 720 bids a second missed nothing that was due over 950 ms before the close, and passed none over. That is one run.

With 7 paused and two more standing still for 700 ms in each 730, the simulated day missed 419 bids before and 168 after. The earliest was due 2.9 and 3.3 s before the close: a bid that reaches such a survivor waits for several of its pauses.

## The window

`LaneWindow` is the one brake on a lane: 16 batches, or 3 s without a certificate. Past 8 batches it spaces the small ones, so that a slow round has about four and the window lasts.
If the process itself has been 100 ms late, the limit is the old 600 ms, because then each entry does make the round longer. It replaces `Pace`'s state, its three thresholds, and the queue's expiry without ticks.

A first version let a lane that alone got no votes go on for 3 s too, and the simulator's days then hardly ever passed entries on. So a lane also stops once another has a certificate stamped 600 ms after its own batch.
At three times their capacity, four cold validators counted 59,740 and 52,393 bids, against 67,006 and 54,761 at 3a8ab191 (`--steady --seconds 12 --scale 0.15 --seed 77`, in turn on four shared cores).

## A bid's place

A bid that was turned away by a restart, or that a liar sat on, went to the back of the next queue. [An earlier reading](limits-of-admission.md) rejected the sender's word on its age, since a flood would claim to be oldest.
But each entry has a revision, and the claim can be rationed. A validator believes each account 256 times in an auction, only from a known connection, and only while its queue is 100 ms long. A hundred cheats at all 21 validators can so move about 5 s of a shard's capacity, once.
Such entries do not count as the lane's head, or a few old dates would make all lanes wait for each other.

A lane that gets stuck also keeps what was in its queue, where it had refused it as `busy`.

Four cold validators and 1,600 clients shared four cores, and two validators restarted 20 s before the close (`--steady --seconds 35 --scale 0.04 --seed 79`). One run each, with all of this release's other changes in the second:

| | 3a8ab191 | after |
| --- | --- | --- |
| passed over | 1,417 | 868 |
| missed, of those due over 5 s before the close | 1,383 | 832 |
| missed in all | 1,454 | 3,503 |
| who lost most | the busiest accounts | 232 small ones |

More were missed in all, nearly all from the last 4 s. The outage lasted about 12 s, and these runs cannot say whether the machine was the cause. A sixth of the clients had both their connections to the two that restarted, which is about as many as lost bids, so they probably waited for handshakes.

That case was run again with every dial timed, on four shared cores. Even a *refused* connection took 1.3 to 2.9 s, and handshakes took up to 10 s, the same at all four validators, restarted or not.
So those clients waited for the load generator's own event loops, and the case says little about the cluster. It missed 7 at b7aea572, and 816 and 1,968 at 6d173da5 and just after, with 5, 202 and 202 passed over.
The last run logged its dials.

That difference was not the code's. Played in turn on a far busier machine, b7aea572 passed over 10,910 and 10,671 bids, and 2375fc73 7,509 and 4,781. A third run of a later build, which logged each bid's steps, passed over 11,730.
Its clients took 4 to 10 s to notice that a dial over the loopback had failed, so the case still measures the generator. It has not been played with the load on cores of its own.

## What is left

- With syncs of 2 s, 16 batches last about half of a round, and bids from 6.8 s before the close still get no receipt. The close itself then takes longer than a client waits, so some of those may count. That was not checked.
- The queues were not merged. The port's keeps the core's turns short, the checked entries' keeps a burst from filling a batch, and the kept entries must not be proposed during an outage.

## Tests

`SlowQuorumTest`, `TradersDatesTest`, `OverloadTest` and `TimelyReceiptsTest`. The simulator's days now have slow disks, lost packets and one-way cuts.
