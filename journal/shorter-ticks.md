# Shorter ticks at the peak

## The problem

With [ticks](ticks.md) built, a calm day's median wait was 90 ms until the last 15 s and 140 to 150 in the last second, though the
validators were only two thirds busy. Profiles were flat, with no method above 5%. So I traced instead: every validator logged the time of each step
of each tick, and each arrival, for the last 4 s of a whole day on 21 separate four-core machines.

The roofline of a tick there is 10.5 ms of network and a sync of 1.2. A receipt is the client's round trip, half a tick, and three ticks, or 62 ms.

## What the traces showed

| finding | how I knew | change |
| --- | --- | --- |
| At the peak no straggler ever made a tick | preparing took 3 ms, the wait for stragglers is 2, and the tick began in the same event. Exactly 7 peers were unheard in most ticks | the tick begins after the events that are waiting |
| Preparing was on the critical path | the core was idle for 14 ms and then hashed and stored 14 batches | it wakes three arrivals early, and stores what has come if that is 256 entries or more |
| Entries missed their tick | a worker's check of 14 entries took 1 ms of CPU, but 3 ms at the median and 9 at the 90th percentile from start to return | the core checks the last few itself, during the sync |
| A batch that missed a tick lost two | its stamp missed its aim, so it waited for its record | later aims follow the first at steps of 16 ms |
| The whole cluster slowed together, once a second | ticks of 40 to 56 ms for 250 ms, with 7 to 17 ms between gathering and the tick at most validators | checked batches were filed 8,192 entries at a time. They now go in slices of 256 |
| Copies were dear for the core | an eighth of its time at the peak went on acks for other lanes' batches | those ballots are verified together on a worker |
| The store's flushes took 7% of a core at the peak | four fifths of it was the kernel clearing pages that the virtual machine had never touched | tables are written past the page cache |

## What each step gained

Each row is one run with a client for each account, on top of the row before. Times are medians in ms over the last 2 s, with the 90th percentile in brackets.
Machines differ by up to 1.7 times, and some lose a core to neighbours, so one run shows only large differences.

| step | tick | from arrival to batch | from batch to receipts | the same, mid-day |
| --- | --- | --- | --- | --- |
| before (means over validators, last 3 s) | 22.5 (30) | 22 (46) | 75 (93), or 126 for the tenth that missed their aim | 50, or 84 for a missed aim |
| dozing, and later aims (8cfe261) | 24.9 (34) | 22 (42) | 80 (103), and 95 for a missed first aim | 54, or 67 for a missed first aim |
| stragglers, early storing, checks on the core | 24.0 (46) | 17 (41) | 83 (130) | 53 |
| copies on a worker, and arrays for stamps and lanes (2f738fd5; a half day) | 21.4 (33) | 14 (30) | 69 (94) | 53 |
| slices, and one thread for the links (9b894b79) | 23.1 (30) | 15 (28) | 68 (84), and 124 at 99.9% | 48 |

The last row also has [the frames](transport.md), [the new client](client-policy.md) and share work that runs through the peak, which the others
held back. The third row is worse at the tail because I had made it so: an ack's count now came an event later, a timer got in between, and it asked all peers
to ack again for every copy.

Two changes were switched on and off inside one run, in turns of 2 s on all 21 validators:

| | core thread, % of a core | its wakings a second |
| --- | --- | --- |
| as landed | 32.7 | 655 |
| without dozing | 34.8 | 1,270 |
| checking votes that come too late to matter | 32.7 | 662 |

So dozing saves 2% of a core, and passing over late votes saved nothing. That was in 4c085f1 and is removed.

## Threads and collectors

One whole day gave each validator one of four collectors and one or two threads for its links. Share work is the same everywhere, so I divided by it to
allow for the machines' speeds.

| | validators | collector's threads, % of a core | median pause, ms | own receipts at the peak, ms (90%) | peak memory, GB |
| --- | --- | --- | --- | --- | --- |
| G1 (kept) | 6 | 2.1 to 3.9 | 12 | 73 to 88 (116 to 129) | 3.0 to 3.1 |
| G1, tenuring after one collection | 5 | 2.0 to 4.3 | 12 | 75 to 97 (116 to 135) | 3.0 to 3.1 |
| ZGC | 5 | 5.8 to 12 | 0 | 74 to 88 (121 to 163) | 3.3 to 3.5 |
| generational Shenandoah | 5 | 12 to 14 | 0.1 | 75 to 80 (114 to 126) | 3.5 to 3.6 |

Pauses are not what makes the tail, so the dearer collectors buy nothing. One thread for the links took 0.27 of share work's time and two took 0.33, with receipts
about 2 ms later, which is within the noise. One stays, and 2e88dd4 has two.

## Wrong guesses

- I expected dozing to save a fifth of the core thread, since parking was 11 to 16% of its samples. It saved a sixteenth. The first code to run after
  a waking pays for the cold caches, whichever code that is.
- Arrays in place of trees for stamps and lanes halved those methods' share of the profile, and I could not see it in the thread's total.
- Reading and writing ints without boxing them made no difference that I could measure, hot or cold. It was not committed.

## What is left

A tick is 16.7 ms mid-day: 10.5 of network, 2.2 for stragglers, 3.0 from its start to its message, and 1 for the fourteenth arrival being later than the median.

Its CPU is still about 7 ms, over the core, link and store threads, which is 750 µs of each bid's cost on a standard day. A third of the core's part is six small groups of
signatures and proofs, each of which costs three times what it does in a loop. The rest is spread thin. Threads also wait for a processor a quarter to half as long as they run,
with the machine half idle, since the guest's scheduler avoids processors that have halted.

The only large lever is fewer ticks or fewer batches. By estimate, an owner that proposes in every second tick while traffic is light would save 145 µs a bid and add 8 ms to the median,
and ticks 19 ms apart would save 75 µs for the same 8 ms. Either would miss the median's target and still not reach the CPU's, so I built neither.
