# Other ways to open

[The opening](opening.md) chose blinded shares from sums of benchmark steps. This entry checks the choice against two
prototypes on real processes, and a third scheme on its primitives. Commit a0b8504 has the prototypes and 153351c
removes them. At a0b8504:

    ./gavel workload day --scale 0.1 --seconds 28 --steady --seed 1
    GAVEL_PROTOTYPE=ahead ./gavel rehearse day --out record    # or none, or one_use

That is 150,000 bids, with 21 processes and the load on one 32-core AMD EPYC virtual machine with AVX2 and no AVX-512.
The three ran in turn, three times. Every promise held in all nine runs.

| | time to results, ms | CPU per bid, µs | rush wait, ms | missed bids |
| --- | --- | --- | --- | --- |
| **blinded shares** | 11,281, 3,923, 3,795 | 7,033, 5,924, 5,834 | 33,227, 5,108, 1,828 | 1,424, 0, 0 |
| plain shares, made ahead and withheld | 6,747, 5,744, 5,318 | 5,731, 5,723, 5,377 | 2,503, 2,812, 6,365 | 0, 0, 0 |
| one-use key | 4,081, 4,451, 4,284 | 4,664, 4,773, 4,631 | 2,068, 2,388, 1,715 | 0, 0, 0 |

During the first round of three the virtual processors waited 272 s for their host, against 7 and 2 s in the others. That
probably explains the first blinded run, but the wait was not recorded for each run. It also shows how little room the
default has on this machine: its median wait went from under 300 ms to 5 s. The day starts at its full rate on cold JVMs,
so the rush waits do not tell the schemes apart.

- By medians, blinded shares give results 1.8 s sooner than withheld ones, for about 200 µs more CPU per bid.
- A one-use key saves a fifth of the CPU, and **gives results no sooner**. After the close both do the same arithmetic:
  one multiplication for each bid somewhere, and a short check of it everywhere else.
- Most of the time to results is not the opening of bids. A day of half the size [took 3.0 to 4.5 s](lanes-or-log.md).

## What the prototypes leave out

| | what it does | what it leaves out |
| --- | --- | --- |
| withheld | Makes plain shares of each chunk during bidding. After the close entry, the default's two rounds combine and prove them. No blinds, no unlock | Shares wait in memory, not on disk. No restart, refill, export or share API was tried |
| one-use key | After the close entry each validator sends its key share. Each rebuilds the key, computes its part of the chunks, and checks the others'. No blinds, no unlock | The standing key stands in, so there is no ceremony for each auction, and released shares are not verified. It keeps the TDH2 proofs, which it might do without (8 µs for each bid and validator). It stores no evidence |

Both ran only calm days.

## One identity key per lot

Each bid needs a pairing, and none can start before the close. jblst 0.3.15 was not on Maven Central, so we timed the same
C library, blst, through `@chainsafe/blst` 2.2.0. That binding has no bare pairing. These are µs of CPU on a machine of the
same kind, in three runs of 600 operations:

| operation | µs |
| --- | --- |
| verify a signature: a hash to G2, two Miller loops, a final exponentiation | 1,953, 1,480, 1,517 |
| one term of an aggregate verification: a hash and a Miller loop | 630, 504, 479 |
| their difference, an estimate of one pairing | 1,323, 976, 1,038 |
| sign, which is one validator's share of one lot's key | 657, 426, 428 |
| decode and check a G1 element | 107, 73, 73 |

The lots' keys are cheap: under a second of CPU for each validator. The bids are not. At 1,000 µs each, the standard day
takes 1,500 core-seconds after the close. That is 18 s on 21 four-core machines, even if each bid is opened once and
nobody checks it. Precomputing for each lot's key would lower that, but hardly to a sixth. This is arithmetic; the scheme
was not built.

## Why blinded shares stay

| | one standing key | refused bids stay sealed | all or nothing after a crash |
| --- | --- | --- | --- |
| **blinded** | yes | yes | yes |
| withheld | yes | yes | no |
| one-use key | no | no | yes |
| identity key per lot | yes | no | for each lot |

The one-use key is the cheapest and much the simplest. Its price is a ceremony for each auction and every late or refused
bid laid open, and it buys no time.
