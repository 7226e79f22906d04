# Less work for each bid

## The problem

Results took 5.4 s against 3, and 30.4 s when one of exactly 14 validators had missed the rush, which broke the promise
of 30. [The timeline](the-rush.md) showed no waiting to remove: it was arithmetic, and all 21 validators did nearly all
of it. Seven of every 21 shares were made and thrown away, and one answer was checked 20 times.

## Who must do what

Each step was asked one question: how many validators does it take? The figures are µs for each bid over the whole
cluster, sums of the benchmark's steps as they stood before [the kernel got cheaper](cheaper-arithmetic.md).

| step | why so many | before | after |
| --- | --- | --- | --- |
| check the signature | 7 include an honest one | 21 × 3.9 | 7 × 3.9 |
| check the proof | secrecy against 13: whoever shares | 21 × 8.1 | 14 × 8.1 |
| share, and fold | the threshold | 21 × 12.0 | 14 × 12.0 |
| combine, and compute the key | one | 31.9 | 31.9 |
| verify the 14 proofs | everyone; it is cheap | 21 × 0.3 | 21 × 0.4 |
| prepare to check the key | 7, less the one that computes it | 21 × 2.8 | 6 × 2.8 |
| check the key | the same | 20 × 1.5 | 6 × 1.5 |
| **in all** | | **631** | **375** |
| after the unlock | | 40 | 19 |
| a validator that is catching up, by itself | | 18.0 | 1.6 |

Bytes after the unlock fall from 640 a bid to 304: six copies of a key and fourteen of an amount. That costs one more
round trip, once, since all chunks go together. 67440f8 made the change, and the commit before it is the loser.

The price is trust. Before, an honest validator accepted no wrong amount however many lied. Now seven liars can get one
past it, which is the number that could already fork a lane. An audit takes nobody's word, and would show it.

## Choices inside that

- **The members' proofs alone do not convince an outsider.** They are bound to a hash of the valid u and the claim, but
  not to the chunk or to positions. The proofs of a chunk with no valid bid would pass for any chunk, as "none is valid".
  Hence a signature. It travels with the proof, so it adds no round.
- **All 14 members sign, where 7 would do.** They are there anyway, and 14 signatures cost 90 µs a chunk. So W itself is
  still right against 13.
- **The testimony is a table of its own.** Stored combinations and exports are released formats. A combination without
  one is checked in full, which is also all that a liar gains by withholding it.
- **Word on signatures is a height for each lane, and is not signed.** One message covers a whole day for a validator
  that comes back, and nobody needs to pass it on. It is sent only after 1,024 entries, so a quiet cluster sends none
  and waits for none.
- **A proof is checked when a job first needs it.** There is no rule about who is a member to get wrong: whoever is asked
  for a share checks first.

Reasoned about and not built:

| idea | saves | why not |
| --- | --- | --- |
| members check only the proof's first equation, and 7 the second | 28 µs | the secrecy argument uses the second for every share |
| check proofs only before the release, since a blinded share of anything is harmless until then | nothing | the check is only moved, onto the path to results |
| members with consecutive numbers, whose coefficients are integers | 6 µs | the members could no longer be the responsive ones |
| tables of each u before the unlock, for a faster z·u | about 0.1 s | more arithmetic in all |
| send each key with its square root, to spare witnesses the decoding | 3 µs | twice the bytes |

## Choosing the 14

Asking everyone and taking the first 14 had one virtue: it needed no idea of who is slow. Three tries replaced it. The
counts are jobs over all 21 validators, on one machine at a load average above 100, with 225,000 bids in 25 s and one run
each. The least possible is 14 shares and folds for a chunk, and one of the others.

| rule | chunks | shares | folds | combined | keys computed |
| --- | --- | --- | --- | --- | --- |
| ask a spare once half have answered and as long again has passed (67440f8) | 317 | 5,127 | 6,407 | 483 | 616 |
| wait longer in the second round, where a spare costs a whole round again, and take keys over only when the second half of them is late (e58f66d) | 295 | 4,613 | 4,832 | 353 | 295 |

That stopped the waste and failed on separate one-core machines, whose speeds differed by about two. With the standard
day on four shards, the fast ones went idle 2 s after the close, the slowest worked until 4.5 s, and the unlock came at
5.4 s. Patience was twice the time that recent chunks had taken, so a backlog made everyone patient just when they had
nothing to do. An opener there starts less than one chunk a second, so it also learns too slowly who is behind.

So heartbeats now carry the age of the sender's oldest job (083f522). One far above the median is asked last, and gives up its
turns as opener. While every quorum has a backlog, no wait counts. A liar can shed its own work that way, or stop the
clock for at most 5 s.

An independent review then found three ways for liars to stall these rules past 30 s, each with a failing test
(`StallingTest`, bb19ab0). Two members could confirm unasked in each other's place, so that an opener combined for ever.
Six could each renew the 5 s, with one request or one late blind. Simulated days had shown none of them.

## What it gave

The whole day on 21 separate 4-core machines, one run each. The kernel, the tally and the process got faster in the same
hours, so only part of the gain is this work's. Times are seconds after the close.

| | unlock | amounts | result at a validator |
| --- | --- | --- | --- |
| before | 3.0 | 4.2 | 5.3 |
| members and witnesses (c78f600) | 1.09 | 2.98 | 3.05 |
| two later runs, as the changes above came in | 1.00, 0.86 | 2.59, 2.40 | 2.68, 2.49 |

The step from the unlock to the amounts is the longest, and no faster than before in these runs, although it has half the
arithmetic. That is not explained; the earlier figure is from other machines. The cores are about 85% busy throughout it,
at about three times the benchmark's cost. Of the workers' time, checking keys is 44%, computing them 32%, and the
witnesses' signatures were 12% until many chunks' were verified together. The aim of 1 s needs another scheme.

With exactly 14 up and one just back, the whole day took 15.5 s on those machines, where it had taken 30.4. The aim was
10. The validator was back and had reported after 3.8 s, had the batches at 11.5 s, and voted for the unlock by 13.2 s. The
amounts took 2 s more. So most of it is now fetching about 500 MB into a cold JVM, whose cores were 75 to 90% busy. It
needs every batch to sign the result, so that cannot be skipped. That stretch was not profiled.

A wrong blind costs more than it did. Nearly every chunk is combined again, and now about two of its members are new and
must first check and share it. By the benchmark that is about 95 µs a bid after the unlock, against 16 on a calm day. So
the whole day with three wrong blinds should take about 9 s on those machines, and miss its target of 5. The cure is a
blind that can be verified when it is logged, which would change a released format.

## Wrong guesses

- That a chunk found 2 s after its last bid has a combination somewhere, so its opener should first wait for a copy. It
  is true for a validator that comes back. It is false for the end of a lane that went quiet, and for an opener that is
  merely behind, and the wait was a whole patience (9325ece). In three of five runs on one-core machines the unlock came 5 s after the cut with
  everyone idle, which fits this, though the stuck chunk was not traced. The wait is now 400 ms, and lanes' ends have none (f5711f5).
- That 64-bit secret weights would halve a witness's sum. Built and timed, it went from 0.68 to 0.53 µs, because the
  kernel gives each lane a window of the weights, and shorter weights only narrow the windows. That is not worth a
  second security level, and it was never committed.
- That one list of slow validators would serve both steps. On 4-core machines about a fifth of the checks of keys were
  made by spares, who had not prepared and so did nearly three times the work. Witnesses now start with a clean list (b6d6436).
- That slowness can always be judged against the first half of the answers. When a chunk is combined again, former
  members answer from memory, every newcomer looked slow, and about twice the needed shares were made. a2abaa7 mended it.
- That computing keys should go ahead of checking others'. Witnesses then answered only when their own part was done,
  looked slow, and were replaced by spares that had not prepared. e58f66d took that rule out.

## Whose word is taken in 6.0.0

These facts are worked out by only as many validators as include an honest one. Each is a function of bytes that are the
same everywhere: a lane's firm batches, which are unique while at most 6 lie, or the listing.

| fact | whose word | why it is true | in place of |
| --- | --- | --- | --- |
| every signature in a lane is good, up to some batch | 7 other validators' | an honest one says so only if it checked them, or had the same from 7 | checking the signatures |
| which ciphertexts are valid, and a claim's U and V | the 14 members' testimony | an honest member signs only what it computed | checking the proofs, and folding |
| the amounts and bid keys of a chunk's heads | 7 witnesses' signatures | an honest one signs only what came from a verified W, or what 7 had signed | computing the keys |
| a tally, the result and the winners' tree, for its vote alone | a majority's, which is 11 | an honest one names only roots that it computed, or that 11 had named | keeping a quorum waiting. It still computes them, and the settlement needs 14 who have |

The witnesses check Σ σ_i·K_i = Σ σ_i·W_i - z·Σ σ_i·u_i under secret weights σ, which they draw once the keys have come. Nobody can try those offline, so 63 bits are enough.
A validator that missed everything can fetch and verify it all from any one peer.
