# A cluster took more than it could open in time

**Found by** the rehearsal's `copied_bids` on seven validators that shared four cores. Results came after 33.7 s, and after 26.6 s on 3.0.0.

**Cause.** Liars record no stamp, so all their entries need shares after the close. The limit on those was 3.6 million, whatever the machine. 3.0.0 had been held back by its heap, which now
holds two and a half times as many. Honest owners had a second limit, which took every core to be free and fast.

**Fix.** One rule replaces both. Each heartbeat says how many heads its sender can open in a second, from the cores that it has used or left idle and the width of its vectors. The limit
is 20 s of the quickest quorum's rate, in equal parts for the owners. The counts are stored, or a restart would give no vote until it had read the day again.
The brake in the last seconds reads the same figures: the idle time of the processors that it may use, and its own time against its number of cores.

| seven validators on four cores, heaps of 900 MB, one run each | results, s |
| --- | --- |
| `copied_bids` | 18.2 |
| `full_lanes` | 17.9 |
| no links, and three times the bids that they can take | 19.7 |

**What is not solved.** Voters allow 32,768 entries more than an honest owner takes. On one-core machines, six liars on top of a full overload could so reach about 30 s, by count. Processes that share
idle cores each count them as their own.

**Tests.** `LivenessTest`, `SwampedOpeningTest`, `SharedCountsTest` and `SpareCoresTest`.
