# The standard day with key links

## The question

[Key links](key-links.md), [the lean tick](lean-tick.md) and [flat storage](flat-storage.md) were meant to cut CPU per bid and the time to results to about a third of 3.0.0's,
and to halve the rush wait. Do they, on the standard day of 1.5 million bids and 21 validators?

On one machine they do not. CPU per bid fell by a quarter, and the time to results showed no clear change. **The rush was worse in two pairs of three, and every
run with links missed thousands of bids.** All six runs kept every promise.

## How it was measured

The commits are 91e96245, which is 3.0.0, and 6e57bbba, called *links* below. The second also has lines, the market and many fixes, so this compares two versions and not one change.
Each version made its load with its own generator, over shared connections and with no faults.

The machine was a virtual one with 32 AMD EPYC cores (family 25, without AVX-512) and 128 GiB. It ran all 21 validators and the load, so **these figures compare only with each other**.
The versions ran alternately, 3.0.0 first, with a new seed for each pair and no run repeated or left out. With the two checkouts side by side as `start` and `candidate`, run this in each:

    ./gavel --version                                          # builds
    bash ../candidate/benchmarks/whole-day.sh --seed 8301      # then 8302 and 8303

The first run with links also had `--audit` as its first argument.

## The runs

*Host wait* is how long the machine's cores, added together, waited for those of its host, which had other tenants. *Lateness* is the 99.9th percentile
of how late the generator sent a bid. A run took 242 to 300 s.

| seed | version | median wait, ms | rush wait, ms | missed bids | time to results, ms | CPU per bid, µs | lateness, ms | verdict | host wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8301 | 3.0.0 | 117 | 4,903 | 9,913 | 28,391 | 2,862 | 18 | every promise held | 500 |
| 8301 | links | 67 | 2,193 | 7,554 | 13,989 | 1,896 | 107 | every promise held | 430 |
| 8302 | 3.0.0 | 78 | 1,008 | 178 | 15,254 | 2,546 | 14 | every promise held | 105 |
| 8302 | links | 55 | 3,099 | 11,434 | 16,701 | 1,942 | 329 | every promise held | 34 |
| 8303 | 3.0.0 | 59 | 600 | 0 | 13,052 | 2,436 | 13 | every promise held | 2 |
| 8303 | links | 51 | 1,444 | 3,046 | 11,507 | 1,756 | 165 | every promise held | 5 |

The audit of the day with links and seed 8301, from the start of the log, printed `PASSED`.

| figure | 3.0.0, median (range) | links, median (range) | the median with links is |
| --- | --- | --- | --- |
| median wait, ms | 78 (59 to 117) | 55 (51 to 67) | below 3.0.0's range, but the ranges overlap |
| rush wait, ms | 1,008 (600 to 4,903) | 2,193 (1,444 to 3,099) | within 3.0.0's range |
| missed bids | 178 (0 to 9,913) | 7,554 (3,046 to 11,434) | within 3.0.0's range |
| time to results, ms | 15,254 (13,052 to 28,391) | 13,989 (11,507 to 16,701) | within 3.0.0's range |
| CPU per bid, µs | 2,546 (2,436 to 2,862) | 1,896 (1,756 to 1,942) | lower, and the ranges do not overlap |
| lateness, ms | 14 (13 to 18) | 165 (107 to 329) | higher, and the ranges do not overlap |

## What they show

**CPU per bid is lower,** by 34%, 24% and 28% in the three pairs. The medians differ by 650 µs, and 3.0.0's runs spread over 426.
The median wait was shorter in each pair too, but by less than the spread of 3.0.0's runs.

**The rush has probably become worse on this machine.** 3.0.0's range covers the medians with links only because of its first run, which had the busiest host.
In the only quiet pair, with seed 8303, the rush wait went from 600 to 1,444 ms and the missed bids from none to 3,046. With seed 8302 the run with links was far worse although its host was quieter.

**The generator sends later than it did.** Its loops now sign each bid as they send it, and its lateness is part of every wait. So it may cause some or all of the worse rush.
It may also be late because the validators take the cores that it needs in the last seconds. These runs cannot tell the two apart.

## Against the targets

The targets are for 21 four-core machines 20 ms apart, with a client for each account. Only their proportions can be set beside these runs, and those only as a hint.

| figure | target, from 3.0.0's figure on those machines | the medians here | judgement |
| --- | --- | --- | --- |
| CPU per bid | from 1,834 µs (2.0.0's) to 650, or 0.35 times | 0.74 times | a gain, well short of the target |
| rush wait | from 379 ms to about 180, or half | 2.2 times | no gain, and probably a loss |
| time to results | from 3.3 s to 1 s, or 0.3 times | 0.92 times | no gain is shown |
| median wait | at most 20 ms longer, and shorter in the last 10 s | 23 ms shorter | met over the day. The last 10 s were not compared |

## What they leave out

They say nothing of separate machines, of seven validators gone, of the day of 6 million bids or of memory. No run had `--no-links`, so none separates links from the other changes.
Later commits were not timed. Two of them may move these figures: b79a76fc compiles only the core sooner, and fdbc84ec bounds the share work that is left for the close.

The next runs should find the cause of the worse rush: this day with `--no-links`, and this day with the load on other machines.

That second run is a question for separate machines: **is the rush worse when the load has cores of its own?** One machine cannot say, because the day fills it.
The smallest cluster that can is the one of the headline figures, with 21 four-core validators 20 ms apart and 14 such machines for the load.
[The tail of the rush](the-tail.md) has the answer.
