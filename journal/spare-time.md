# Share work in the time that receipts leave

## The problem

A calm whole day on 21 four-core machines had results in 3.9 to 4.1 s. Share work was stopped for most of the last 6 s, because
running it at a niceness of 10 had cost 10,000 bids. The backlog then took 2.3 s, and the step from the unlock to the amounts 1.15.

## What a bid costs

These are µs of thread time over all 21 validators, from a trace of every job of a whole day. *Alone* is the fastest call of a
benchmark, with nothing on the core's other thread.

| step | how many | group operations for each | alone, each | traced, in all | with [the new kernel](wide-limbs.md) |
| --- | --- | --- | --- | --- | --- |
| check the proof, and share | 14.1 | 4 decodings, 2 short and 2 full terms of a sum; one secret product and its encoding | 13.1 | 393 | 336 |
| fold, confirm and prepare the check of keys | 14 | 1 decoding, 2 short terms and 2 of half that length | 3.5 | 105 | 94 |
| combine | 1 | 14 decodings, 14 terms of 19 bits, one public product, an encoding | 16.5 | 34 | 28 |
| verify the combination | 21 | 57 terms and 14 signatures for a whole chunk | 0.5 | 24 | 24 |
| prepare the key, and work taken over when idle | 1 | 2 decodings, 192 doublings | 4.2 | 14 | 16 |
| compute the key | 1 | 64 doublings, 52 additions, an encoding | 3.3 | 10 | 8 |
| check the key | 6 | 1 decoding, one term of 63 bits, a hash | 1.1 | 16 | 15 |
| **in all** | | | **275** | **596** | **521** |

Bids' signatures, filing and rows add about 85. Almost nothing is done twice: a chunk gets 14.1 shares. The gap between 275 and 596 is
the machine. The same call takes 7 µs alone, 9 on a busy host, and 15 to 17 while other vector code runs, most likely on the core's
other thread. So the count of vector operations is what matters, and the overhead round them is not.

## Why niceness was not enough

| rule for the last seconds | commit | machine busy at the peak, of 400 | stolen | last second's median wait | missed | results |
| --- | --- | --- | --- | --- | --- | --- |
| stop when receipts slow down | daa1f7b | 266 | 12 | 148 ms | 469 | 4.1 s |
| two threads, at a niceness of 10 (two runs) | 822967a8 | 336, 339 | 30, 31 | 361, 477 | 10,518, 8,855 | 2.8, 3.0 |
| leave a quarter of the machine idle | fb2b1f89 | 294 | 11 | 136 | 36 | 2.5 |
| the same with the new kernel, and 40,000 readers waiting | ca63cc67 | 290 | 10 | 119 | 0 | 2.6, and 2.4 at the validators |
| **leave 16% idle** | 9f55fd98 | 321 | 12 | 125 | 0 | 1.7 |

Each row is one run but the second, which left a twelfth of the machine idle. The third also has a cheaper transport for bids, which alone had
given 3.5 s, and the changes below. The last two also have cheaper ticks. In the last, the worst second's 99.9% wait was 193 to 278 ms on
13 of 14 load machines, and 921 on one that had lost half of its cores. A run with a quarter idle had 252 over all.

With two threads, share work got only 0.6 of a core and receipts still collapsed. On every machine at once, the time stolen by the
host rose from 7 to 30 as the load passed 325. I infer that a virtual machine's network card is served from its own four cores, which no
priority inside it can protect. On one core of this kernel, a spinning thread at a niceness of 10 left a waking thread's median delay
at 37 µs, and `SCHED_IDLE`, shorter slices and frequent yields did not lower it. I did not try them on a whole day.

`SpareCores` reads the kernel's idle time every 40 ms, and moves the number of jobs by half of the error. Time stolen by a neighbour is
not idle, so such a machine does less. Jobs wait in the opening's own queue and not in a pool, so none is stuck at a low priority after
the close. The rule holds only in the last 5 s, or a machine that is always full would do no share work at all.

The JVM's own figure for the load knows of containers' quotas, but a call took 1.2 ms and it counts stolen time as free.

## The end

| change | by itself |
| --- | --- |
| every member prepares the check of the keys when it confirms, while u and W are decoded | 3.0 to 1.6 µs for each, and 14 do it in place of 9. With 7 gone, seven who have prepared are still there |
| a sender has at most four unanswered chunks at a witness, and computes its own keys first | with the row above, 1.10 to 0.93 s from the unlock to the amounts. Machines checked from 250 to 770 chunks, and all ended within 90 ms |
| the opener does not fold its proposal a second time | 38 to 30 µs for combining |
| after the close an opener invites the other seven, and takes its questions back once it has 14 | the last chunks had 15 to 17 shares where they had 18 to 20. Not timed alone |
| a member also works out the quorum's coefficients before the unlock | 76 of 1,800 ms of the workers' time after it, by a profile. Not timed |
| amounts in groups of 7 bits | 304 to about 235 bytes a bid after the unlock, by count. The step's time did not move |
| the kernel reads ahead when a restart scans its batches | 4.4 to 0.5 s for 35,000 stored batches. That scan had taken 8 s on a validator that missed the rush |

For the secrecy argument nothing changes. An invitation is a request for shares, behind the same gate. A witness's weights are drawn
earlier than before, by the same code, and are used only for the very W that they were summed over, which is matched byte for byte. They
never leave the validator, and a sender whose keys fail is not heard again. Amounts are signed as the bytes that travel.

## The roofline

After the close these machines give about 2.1 cores to arithmetic. The tunnel, the links and the core thread take one more, and the
compiler a third of one. A validator has 1.6 core-seconds of work after the unlock, 0.4 of rows, and at least 0.55 for the bids that
become firm last. That is 1.2 s, and the trips of the last chunk, the unlock and the result add about 0.4. So 1.6 s needs no backlog at
all, which the last run nearly had: its close entry came at 0.21 s, the unlock at 0.77, the amounts at 1.60 and the result at 1.66.

With exactly 14 up, every chunk needs every machine. When 7 vanished 3 s before the close, receipts left nothing for share work. Thirteen
machines had done their part 3.0 s after the close, and one that had lost half of its cores took until 7.6 s. Results came at 9.5 s.

With one of exactly 14 back from missing the rush, results took 16.2 s. Before the read-ahead and the new kernel they took 20.9 s, and 28.8 on a machine
with a noisy neighbour. The validator had reported after 5.1 s, and had the batches at 13.6. In a profile of that stretch its cores were
nearly full: fetching and storing, the compiler, the collector and first touches of memory. The other thirteen waited.

## Counted and not built

| idea | saves | why not |
| --- | --- | --- |
| send each point with its square root | 0.4 µs for each decoding alone, and 0.9 there | 32 more bytes cost 1.1 µs in the links and the tunnel |
| the opener sends 2^126·u, which halves each member's doublings | 6% of a member's work, after decoding and checking it | a wrong one that passed would leak the key share |
| members fold their Lagrange coefficient into their secret | 2% | a share would be of no use in any other quorum |
| wider windows in the sums | at most 8% of them | the windows no longer fill 16 lanes |
| a Montgomery ladder | 6% of a share, before recovering y | a second set of formulas |
| hash rows during bidding | 0.15 s | a page begins with its lot's row count |
| a validator that is back signs on the word of seven, before it has the batches | about 8 s with exactly 14 up | a result's 14 signatures would no longer mean 14 who worked it out |

## Wrong guesses

- That half of the cores would be little enough.
- That the kernel was at its roofline. It was, for its limbs.
