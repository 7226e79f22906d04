# The baseline

The baseline is commit **67b531d**: the first that ran a whole day, with libsodium for the group and plain shares.

## A twentieth of the standard day

    ./gavel workload day --scale 0.05
    ./gavel rehearse day --out record

That is 75,000 bids over 120 s. All 21 processes and the load ran on one otherwise idle 32-core AMD EPYC virtual machine
without AVX-512 IFMA, over loopback. The two commits ran alternately, three times each, and these are all the runs.

| | baseline, 67b531d | afefcfa: vector kernel, blinded shares |
| --- | --- | --- |
| rush wait, ms | 1,081, 852, 844 | 473, 459, 360 |
| missed bids | 692, 318, 381 | 0, 0, 0 |
| time to results, ms | **none in 60 s**, three times | 3,415, 3,098, 3,143 |
| CPU per bid, µs | 51,609, 51,934, 51,847 until the rehearsal gave up | 22,204, 20,475, 20,624 |
| median wait, ms | 381, 369, 367 | 205, 165, 162 |
| verdict | `progress` broken; no other promise | every promise held |

**The baseline does not carry this day.** It was named in the belief that raising the openers' patience from 250 to
1,500 ms had cured the collapse described in [the opening](opening.md), without a run at this size. The symptom is the
same as before, and we take the cause to be the same, but these runs were not profiled. So there is no ratio for the time
to results, only a bound: more than 17 times. The baseline's CPU figure includes a minute of fruitless work, and is no
measure of what a bid costs it.

Neither CPU figure says much about bids. The later commit keeps about 13 cores busy at 625 bids a second, and a round
of a lane costs its 21 voters the same however few bids it carries.

## The largest day that it carries

On a machine of the same kind, with `--seconds 20 --seed 1`, one run each:

| bids | time to results, ms | rush wait, ms | missed bids | CPU per bid, µs |
| --- | --- | --- | --- | --- |
| 3,000 | 4,378 | 5,005 | 0 | 140,707 |
| 7,500 | 11,343 | 12,321 | 0 | 94,960 |
| 15,000 | none in 31 s | 860 | 336 | 91,617 until the rehearsal gave up |

So with 21 processes on 32 cores **the baseline carries 7,500 bids and not 15,000**, which is between a 200th and a 100th
of the standard day. The first two rush waits are those of 35 and 131 bids whose receipts came only with the result.

These days were shortened, and the bracket was not repeated at the standard times. The baseline makes every share after
the close, so we expect the number of bids to decide, and not the length of the day. It was never run on separate
machines. For scale, de5fa21 [opened 150,000 bids](opening-alternatives.md) on such a machine in about 4 s.
