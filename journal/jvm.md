# The validator's JVM flags

## The collector

A 4 GB machine must hold a day's bids without long pauses, and 21 small validators must fit a laptop. I ran 600,000 bids
in 30 s on three validators, each with 4 processors and a 2.6 GB heap, two clusters at a time on a 32-core machine that ran
nothing else. Three runs each:

| collector | pauses in all, for each process | longest pause | peak resident memory | CPU per bid |
| --- | --- | --- | --- | --- |
| G1, aiming at 15 ms (chosen) | 1.7, 2.1, 5.6 s | 90 to 129 ms | 1.3 to 2.3 GB | 801 to 919 µs |
| G1, 1.5 GB from the start, tenuring at once | 1.3, 2.3, 2.8 s | 84 to 151 ms | 1.8 to 2.0 GB | 805 to 870 µs |
| ZGC | 0.4, 0.4, 0.5 s | 83 to 84 ms | 2.7 to 2.9 GB | 797 to 925 µs |
| generational Shenandoah | 0.4, 0.5, 0.5 s | 66 to 146 ms | 2.8 GB | 843 to 937 µs |

I expected ZGC to win. It pauses far less in all, but its longest pause was hardly shorter, and it always took the whole
heap. In the runs where the two ran side by side, each second's 99.9th percentiles of the wait were alike: in the quietest run,
from 10 s to 3 s before the close, 81 to 193 ms with G1 and 85 to 191 ms with ZGC. So G1 stays, for its memory.

This is not a clean test. Three validators each take a third of the entries and of the opening, and all four collectors
were overloaded in the last second. The host also took processor time away in most runs. On 21 separate machines with
memory to spare, ZGC is worth another try: `GAVEL_JAVA_OPTS="-XX:-UseG1GC -XX:+UseZGC"`.
The collectors that lost were only flags, and no commit gives them to a validator.

### Marking

Nearly all of the old generation is live until the settlement, so marking it during bidding is wasted. With a reserve of 1.8 GB and a
threshold of 65%, a day of 1.2 million bids on four validators began to mark 5.6 s before the close. A remark of 49 ms followed, and then
mixed collections. G1 shrank the young generation for those, and paused four times a second where it had paused once.

The reserve is now 2.4 GB and the threshold 80% (8330cf1), which moves the start from 1.2 GB of old generation to 1.9 GB. Five validators
with different flags then served one day of 1.5 million bids, with `-Xmx2800m`, at a load average of over 80. They fell 10 s behind with their
shares, which promoted 2.2 GB, half of it garbage. So this is a worse case than a real day, and wall times mean nothing in it:

| | began to mark, before the close | collector's threads | whole process | peak memory |
| --- | --- | --- | --- | --- |
| as before | 9 s | 4.0 s | 64 s | 3.4 GB |
| the new reserve and threshold (chosen) | 1 s | 3.7 s | 62 s | 3.4 GB |
| with tenuring after one collection | 0 s | 3.9 s | 67 s | 3.4 GB |
| with that, a goal of 40 ms, and [lower compile thresholds](warm-up.md#a-close-of-full-size) | 1 s | 3.8 s | 66 s | 3.4 GB |
| ZGC, with inlining limits of 60 and 600 | | not measured | 81 s | 3.2 GB |

An overloaded validator can therefore still mark at the close. The threshold cannot be changed while the JVM runs, and a higher one would
risk a full collection there. Only the second row was committed.

A second day would be worse than the first, which no rehearsal shows. Nothing collected a settled auction, so the next rush would begin with the
old generation already near the threshold. A process that has not collected for two minutes now does. In a small program with these flags,
four such collections took 880 MB of dead data to 19 MB, and the heap kept its size.

## The compiler

With 21 validators on one machine, the largest user of processor time was the optimising compiler. 60,000 bids in 20 s,
seconds of CPU for each process from its start:

| `FreqInlineSize`, `InlineSmallCode` | optimising compiler | core thread | background work | whole process | results after |
| --- | --- | --- | --- | --- | --- |
| 325, 2,500 (the defaults; two runs) | 19.5, 16.5 | 5.1, 5.2 | 6.3, 5.7 | 49.5, 43.3 | 4.9, 4.2 s |
| 120, 1,000 (chosen, 707b505; two runs) | 10.1, 9.7 | 6.0, 5.9 | 5.9, 6.0 | 39.3, 38.2 | 3.7, 3.5 s |
| 50, 500 (one run) | 6.8 | 6.4 | 6.5 | 37.5 | 3.7 s |

The core thread's time rose by a seventh. The last row saves little more in all, and leaves slower code for good.
The curve kernel is indifferent: in JMH on a busy machine a share took 10.2 µs against 11.5, and a proof check 11.7 against
10.4. `TimingLeaks` passes under these flags too, with a largest |t| of 2.3.

Compiling later (thresholds about five times higher) was worse. In one noisy run on four validators it saved 5 s of
compiling and cost 10 s in the code left slow. Neither that nor the last row was committed.

At first I left the close to run cold, because a practice auction at each start is more than a laptop's demo can afford.
[Warming up](warm-up.md) came later, for large heaps only, and has the flags' second trial.

A warm validator still compiles for 3 to 4 s in a day, however small the day is. I tried to cut that with five validators in one day of
300,000 bids, each with other flags, at a load average of about 100. Seconds of CPU from the first bid until 3 s after the close:

| flags | optimising compiler | deoptimisations | whole process |
| --- | --- | --- | --- |
| as they are (kept) | 3.9 | 78 | 26.7 |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 2.7 | 9 | 28.9 |
| `PerBytecodeTrapLimit=1`, with no profiled predicates or type speculation | 4.0 | 52 | 27.2 |
| inlining limits of 60 and 600 | 2.6 | 77 | 27.4 |
| three times the thresholds of the optimising compiler | 4.5 | 62 | 26.6 |

What the compiler saves, the slower code spends. None of these was committed.

### Once the process is warm

On one-core machines the optimising compiler still took 11 to 14% of the core for as long as the opening lasted, where the opening itself got 18 to 29%.
It ran at the core thread's priority, and mostly compiled code that runs once a day. So the warm-up ends by giving it a niceness of 12. One run each, on
different sets of 21 machines, with 375,000 bids:

| | compiler and opening after the close, % of the core | median wait | close entry | results |
| --- | --- | --- | --- | --- |
| before | 11 and 29 | 167 ms | 442 ms | 8.1 s |
| after | 6 and 39 | 135 ms | 271 ms | 5.5 s |

Sets of machines differ, so the change may not be all of the difference. The JVM's own flag for this acts from the start, when the warm-up needs the
compiler first, and on the quick compiler too.

## The incubator warning

`--add-modules=jdk.incubator.vector` prints a warning on every command, and no flag turns it off. Filtering standard error
would break progress bars. `Jvm.loadVectorApi` loads the module through an internal JDK call instead. If a later JDK removes
that call, the error names the flag to add.

A review asked whether a warning is reason enough for an internal call. It is not the only reason. With the ahead-of-time cache, on a busy
machine, `bid list` took 0.81 to 1.13 s as it is, and 1.46 to 1.57 s with `--add-modules` (ten runs each, in two alternating groups). So the call stays.
