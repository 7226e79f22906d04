# Warming up

## The problem

Over one whole day a validator on a 4-core machine spent 28 s of CPU on HTTP, 370 µs for each bid that entered there, and
19 s compiling. I expected to find a slow router or TLS. The profile was flat instead: system calls 14%, the router 10%, TLS
about 10%, and no Java method above 1%. A request runs some hundreds of methods once each, and the optimising compiler wants 5,000 to
15,000 calls of each. So the first part of the rush ran in the interpreter and in code that was still counting its
branches, while the compiler took a core. The close runs once a day, and was always cold.

All figures below are from a 32-core machine that other work kept at a load average of 25 to 180. CPU seconds there are good
to perhaps a fifth, and waits mean little.

## Options

| option | verdict |
| --- | --- |
| JDK 25's ahead-of-time cache with method profiles | Not built. It holds profiles and no machine code, so the compiler's seconds stay in the first auction. It also needs a training run for each installation |
| Calling the hot methods in a loop | Not built. The JVM compiles for the types and branches that it has seen, and throws the code away when it meets others |
| Practice auctions through the real node, TLS and client (chosen) | Below |

225,000 bids in 30 s on 7 validators, each told that it had 4 processors, at d169c68. Seconds for each validator, from the first
bid until a second after the close, one run each:

| | all | compilers | HTTP | core thread | peers | collector | CPU per bid |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold | 32.5 | 7.7 | 4.9 | 5.2 | 2.2 | 0.9 | 1,155 µs |
| warm | 22.3 | 2.7 | 3.3 | 3.6 | 1.5 | 0.2 | 701 µs |

The first pair, before other parts had changed, gave 39.1 and 26.9 s.

It is not free: 55 to 80 s of CPU for each process after each start, more than it saves in one day. What it buys is that those
seconds are not in the rush. The figure for CPU per bid leaves them out, as it does the rest of a start. Small heaps skip it, and
so the demo does.

## What went wrong on the way

- **The check for warmth undid some of it.** The rehearsal asked `/health/warm` over HTTP/1.1, which the practice had never
  spoken, and that one request threw away about twenty compiled methods of the request path. The first empty reply to a waiting
  reader did the same. Real monitoring would have too. The practice now has both, and neither shows in the log of
  deoptimisations any more. About 2 s of compiling remain in the window. Two thirds of the methods are new ones, which four
  validators and short auctions run too seldom.
- **A port was lost**, once in 21 warm-ups on one machine, between finding it and binding it. It now tries new ones.
- **The heap overshot.** To get the page faults out of the rush, the warm-up allocates arrays and drops them. With 1.6 GB asked
  for, processes reached 2.1 to 2.9 GB, probably because G1 adds free room of its own and then moves its young regions there. Doing it
  after the practice, with that room turned off, gives 2.3 GB whether the limit is 2.6 or 10 GB.
- Flags cannot do that job. `-Xms` with `AlwaysPreTouch` delays every restart, a fixed size breaks a smaller `-Xmx`, and a
  percentage would touch 80 GB on a large machine.

## Flags, again

Eight validators in one run, two with each set of flags, so that all met the same load and noise. 600,000 bids in 50 s, a
2,300 MB limit. Seconds for each validator:

| first run | all | optimising compiler | core thread | longest pause |
| --- | --- | --- | --- | --- |
| G1, inlining limits of 120 and 1,000 | 50.5, 50.9 | 2.1, 2.1 | 6.4, 6.6 | 48, 96 ms |
| tenuring after one collection, compact headers | 49.4, 49.6 | 2.0, 2.0 | 6.4, 6.2 | 46, 132 ms |
| the JVM's own inlining limits | 54.2, 54.5 | 6.7, 5.8 | 6.2, 6.4 | 25, 32 ms |
| ZGC | 52.3, 53.0 | 2.0, 2.0 | 7.1, 7.2 | not measured |

| second run, on later code | all | optimising compiler | longest pause | peak memory |
| --- | --- | --- | --- | --- |
| as before | 52.4, 49.8 | 2.9, 2.0 | 66, 81 ms | 2.9, 2.9 GB |
| a young generation of at most 384 MB | 48.8, 50.5 | 2.2, 2.6 | 27, 49 ms | 2.5, 2.5 GB |
| with compact headers and tenuring after three (chosen) | 50.5, 49.9 | 3.2, 2.5 | 25, 23 ms | 2.3, 2.6 GB |
| 384 MB, and inlining limits of 60 and 600 | 51.2, 51.7 | 1.5, 1.5 | 144, 24 ms | 2.6, 2.6 GB |

I had expected to give the JVM its inlining back once compiling was out of the rush. But what is compiled again then costs three
times as much, and the code is hardly faster. ZGC costs 4% more in all. The pauses differ as much within a pair as between
pairs, so the evidence for the chosen row is thin, but for its memory. Without the limit I saw the young generation reach 1.2 GB
in the quiet start, and then pauses of 32 and 44 ms at the peak.

Compact headers cost a small process about 11 MB: the demo's peak was 3,670 MB with them and 3,450 MB without, against 3,420 MB
before any of this, counting its own JVM. So the demo turns them off.
