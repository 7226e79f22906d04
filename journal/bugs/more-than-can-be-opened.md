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

**What that left.** Voters allowed 32,768 entries more than an honest owner takes. On one-core machines, six liars on top of a full overload could so reach about 30 s, by count. Processes that share
idle cores each count them as their own.

These are the seconds of shares that the limits let 21 validators leave. They are counted at the rate that a process assumes, and not measured, since the simulator gives a job no cost for its entries.
The cut, the release and the tally come on top.

| each machine | heads a second | an overload | with six liars |
| --- | --- | --- | --- |
| one core, AVX2 | 10,000 | 34.4 | 54.1 |
| one core, AVX-512 | 20,000 | 20.0 | 29.8 |
| two cores, AVX-512 | 40,000 | 20.0 | 24.9 |
| four cores, AVX-512 | 80,000 | 20.0 | 22.5 |

The first row is over 20 s with no liars because an owner's part is never under 16,384. For the same reason, taking the liars' margins out of everyone's part would bring the second row only to 27.0.

**Second fix.** The floor is now 8,192, and the margin is no more than an owner's part. By the same count every row has 20 s with no liar, and at most 25.7 s with six.
Machines that open 34,400 heads a second or more keep their limits. Chunks that are held back are counted more often under a small limit, or they alone could reach it.

**Cost.** Slow or starved machines make bids wait sooner. Under 8,600 heads a second the floor still gives more than 20 s. It has not run on real one-core machines.

**Tests.** `LivenessTest`, `SwampedOpeningTest`, `SharedCountsTest` and `SpareCoresTest`.
