# From the close to the result

## The problem

With [key links](key-links.md), the standard day on 21 four-core machines 20 ms apart had results after 2.15 s. The targets were 1 s, 1.5 s with seven gone, and 3 s for
6 million bids. **None was met.** With the first two changes below, single runs gave 1.7 s, 6.1 s and 14 s. With the next two, the first two days gave 1.57 s and 5.5 s.

## The critical path

Each validator now logs these steps with its processor time. The figures are from one calm day before the changes, on a middling machine.

| step | one-way trips | waits | ends at, ms | the process's core-ms | mostly |
| --- | --- | --- | --- | --- | --- |
| report | | half a usual receipt, and a sync | 40 | 100 | the last ticks |
| attested cut | 4 | | 137 | 280 | shares left from bidding |
| close entry | 4 | two syncs | 190 | 170 | the same |
| final heads | | | 235 | 130 | the last signatures |
| last chunks combined | 5 | 250 ms for an opener that fails | 770 | 1,490 | 28,000 heads; hashing the rows, 490 |
| hold and unlock | 5 | three syncs | 822 | 130 | |
| blinds | 1 | | 860 | 100 | 14 releases to verify |
| keys and links | 3 | 100 ms for keys that do not come | 1,690 | 2,400 | following links, 570; witnessing, 330 |
| result | 1, and 1 to the reader | the slowest of 14 | 1,845 | 250 | the amounts into the pages |

So 24 trips are a quarter of a second, and the rest is 5 core-seconds on machines that give about three cores. Only half of that is the opening's and the tally's
arithmetic. The other half is the core thread, the links, late clients, the compiler and the collector. A reader's long poll adds nothing but its trip.

## What changed

`benchmarks/CloseSpeed.java` runs the real opening and tally on 21 modelled machines, with each job's real processor time. It gave 1.2 to 1.5 s where the machines gave 1.8, and
its runs differ by about 100 ms. All figures here are from a busy host.

| change | by itself |
| --- | --- |
| 64 chains of links are followed side by side, so that they wait for the memory together | 975 to 1,233 ms of one thread for the day, down to 526 to 595 (six rounds each) |
| members take no sums for a check of the keys where links will change the heads | confirming, 1,750 to 1,290 ms at each validator in the model (one run each) |
| the links' two hashes run on vectors | 526 to 595 ms, down to 289 to 374 |
| keys, signatures and amounts go in bundles of about 512 heads, and not a chunk of 60 at a time | from the blinds to the amounts, 453 to 346 ms in the model (one run each). The result came no sooner in that run, since its last chunk was 120 ms later |
| a chunk's wait for links counts by the bids that have been filed, and not by the clock | not measured. On the day of 6 million, filing was 5 s behind at the close, and shares were made meanwhile of bids whose links had not been read |
| an opener asks again with fewer heads, if its request has waited through the last seconds | not measured alone |

## What failed

| idea | result |
| --- | --- |
| the second opener starts after half a turn (99e36133) | the last chunk came at 537 ms in the model, against 454 without. The members are busy, and it gave them more to do |
| rows sorted as plain numbers, and their names prefetched (df73af82) | hashing took 447 to 571 ms, against 430 to 617 |
| SHA-256 in plain loops, for the compiler to vectorise | 30 ns a hash in one round and 70 to 110 in the others. The JDK takes 65 |

## Wrong guesses

- That an opener could simply drop a stale attempt. Its own request counted as a sign that the chunk had been begun, so the new attempt waited a turn of 250 ms. All the figures above have that fault.
- That one check of many chunks' keys would cost far less than one for each. Different blinds need weights of full length, which takes most of the gain back. The rest came from fewer messages.

## What is left

- **Seven gone.** Share work stops for the last 3 s, slow receipts leave more heads, and every chunk needs the slowest of 14. A middling machine needed about 2.7 core-seconds for shares, and
  the last chunk came at 4.6 s. Only a cheaper head, or shares beside the last receipts, would change that.
- **Six million.** The machines were full 9 s before the close, so checks and filing ran 5 s past it. The heads' entries had left the heap, and reading their batches back cost about 3 core-seconds.
- **Rows** could be hashed during bidding if a page did not begin with its lot's count. That changes what readers verify.
- **Wasted early shares** are about 110,000 of 199,000, or about 25 µs a bid. A longer wait [crowds the rush](key-links.md#measured), so it stayed.
- **No links.** Such a day has not been shown to be as quick as 3.0.0. Four validators on four busy cores, with 120,000 bids, took 2.3, 2.1 and 1.4 s, and 3.0.0 took 0.9 and 1.5 between them.
  Each head now takes two more hashes, and parts of the opening still ran interpreted.
