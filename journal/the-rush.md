# Surviving the rush

## The problem

The first 21-process runs on one machine did not just get slow under load: they collapsed. At 187,500 bids in 40 s the
median wait was 9.7 s and 18,063 bids were missed. On separate machines the first whole day missed 2,390 bids and took
12.6 s to results. The one-machine figures below are single runs on a machine shared with other work, so only large
differences mean anything.

## What was found, in order

| finding | how it showed | change | after |
| --- | --- | --- | --- |
| A slow lane sent its clients away after 600 ms. They put the same bids in other lanes, every copy cost all 21 voters, and nobody was left to take the receipt | reading the code against the collapse above | keep clients while a quorum is heard, answer `BUSY` to new ones, find a repeat in the lane that gave its receipt, and resend only after three usual rounds | median 148 ms, 648 missed, with other work also moved off the cores |
| A round costs the same however few bids it has: about 0.5 core for each validator | CPU by thread: core 163 s, network 79 s and store 39 s in the first 28 s | all lanes start rounds on one beat of the clock, so a voter checks, signs and syncs for many at once | 118, 61 and 14 s |
| The per-key tables for votes cost the same for each signature, so larger groups saved nothing | a profile: 46% of the core thread | fold groups of more than 48 into one equation | the same CPU at about twice the rounds |
| After the unlock, every validator computed nearly all the keys itself. A job's end looked like an idle worker, so takeovers went ahead of the checks that were waiting | a profile on separate machines: 77% of the time after the close was in `Unblinder.unblind` | count waiting jobs as busy. In the same step: background work on half the cores, a fixed heap, and a higher threshold for slowing the beat | results 12.6 to 5.4 s, missed 2,390 to 13, median 176 to 104 ms |
| The beat doubled at the very peak, because it also counted hashing and storing, which a slower beat does not save | bids sent 250 to 270 ms before the close were missed | time only the signature check, and never slow down in the last 1.5 s | see [performance](../docs/performance.md) |
| One account's forgeries made its whole connection suspect | 5,041 good bids missed where accounts shared connections | suspect the account first | the same |

## Wrong guesses

- That niceness would keep share work from delaying receipts. It does not reach across hyperthreads, and a starved
  thread holds up every garbage collection. Limiting the threads was what remained.
- That one beat would cut the cost of a round to a third. It cut a quarter, because of the tables.
- That reading a day's rows was slow because the requests went one after another. Sixteen at a time took it only from
  about 120 s to about 80 s at a 20 ms round trip, with the reader nearly idle. The cause was [a flow-control window](readers.md#a-days-rows-in-80-s).

## Considered and not built

Voters could skip the certificate when they voted for its batch themselves, and leave it to the client. That removes
most of a round's cost, but a lying owner could then backdate its stamps and win ties, unless the tally verified them
again. Pipelining batches would save about half a beat, 15 ms, for twice the rounds.

## Where the time still goes

On the separate machines, whose four cores are probably two cores' threads, arithmetic takes about twice what the
benchmarks give on one idle core: 50 to 60 µs for each bid and validator before the unlock. The messages of one calm
close, as one validator received them:

| after the close | what |
| --- | --- |
| 0 to 0.25 s | reports, and the cut in the log |
| to 2.8 s | about 130 chunks that had no combination yet. Two background threads manage about 36,000 bids a second, and the last seconds bring more |
| 2.8 to 3.0 s | the hold, the unlock and the release |
| to 4.2 s | 48 MB of keys arrive and are checked |
| to 5.3 s | the tally and its signatures |

The CPU of one validator over the first whole day, in seconds: share work and checks 105 (about 25 of it the takeover
above), core 38, HTTP 28, compiler 19, collector 14, peers 14, store 13, entry checks 9. The tunnels between the machines
took 42 more. So 3 s and 1,500 µs need less arithmetic for each bid, not tuning. The next things to try are to check
only the winners' keys before the result, and to give background work all the cores until rounds slow down.

A validator that missed the whole rush has all of that to do after the close, on a cold JVM. That took 30.4 s.

On one machine a quarter day uses 2,800 core-seconds, about 22 of the 32 cores throughout, and its results take 7 s. The
likely cause is that the beat, tuned on separate machines, now stays fast there and its rounds crowd out the share work.
That has not been profiled. [Lanes or log](lanes-or-log.md) shows how much less one chain costs on such a machine.
