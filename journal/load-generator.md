# A load generator that is not the thing measured

## Problem

Waits are counted from the moment a bid was due, so any lateness of the generator is charged to the cluster. The
summary therefore reports that lateness as a figure of its own.

## Sealing ahead

A bid is sealed under the auction id, which covers the close time. So the close must be chosen before sealing starts,
and far enough off for sealing to end. A fixed wait is too long for small days and too short for large ones. The
rehearsal seals for half a second on every core, after a warm-up, and sets the close from that rate. That wait came to
3 s for 75,000 bids and 6 to 14 s for a million, depending on what else the machine was doing. Rows are sealed in order,
so a wrong estimate shows as lateness and does not end the run.

## The collector

A million bids at a steady 100,000 a second, against two validators, on a 32-core machine with a load average of 55 to
120 from other work. These are noisy figures.

| collector | lateness at the 99.9th percentile |
| --- | --- |
| G1 | 106 ms and 207 ms. In the first run, young collections during bidding paused for 28 to 112 ms |
| ZGC | 47 ms, and 92 ms with a profiler on |

The guess had been that one full collection before the opening, to move the sealed bids out of the young generation,
would keep G1's pauses short. It did not in these runs, where most bids stayed in flight for seconds. `gavel rehearse`
now runs on ZGC (6cc1f6c; the commit before it has G1).

In those runs the cluster acknowledged at most 5% of the bids. The generator's eight event loops were each a quarter
busy, while a validator's busiest threads were nine JIT compilers: it had met the full rate cold, on a machine with no
idle core. A steady day has no quiet morning, so one that measures capacity should last well beyond the warm-up.

## A connection for each account

Every bid is then its own request, TLS record and system call. The event loops took about 190 µs for each, where shared
connections take about 25. Receipts were the first suspect and are not the cost: clients in a process share the verdict on
each certificate, and the verifying threads took 4 to 8 µs a bid with 4 to 7 lanes. A profile with the kernel in it was flat:
about 40% compiled Java, nearly all of it in the HTTP/2 stack, 40% kernel and 5% TLS. A handshake costs a client 0.6 ms.

| change | event loops, µs a bid |
| --- | --- |
| 32 loops, one for each core (d79e335), at up to 34,000 bids a second | 160 |
| 5 loops (3b1ea21), which wake less often for one bid. History rows are made after the day | 120 |

Those two are one run each on an otherwise idle machine. Five loops were nearly saturated in the last second, so their
number now follows the busiest second (197f417). A third of the kernel's time was ZGC growing the heap. At a steady 12,500 a second:

| collector | event loops, µs a bid | note |
| --- | --- | --- |
| ZGC, free to grow | 204 | |
| ZGC, a young collection each second | 149 | and 31 in the collector |
| ZGC, a fixed 4 GB touched ahead | 150 | and 6 in the collector |
| generational Shenandoah, huge pages | 166, and 150 if touched ahead | |
| G1, huge pages | 130 | pauses of 13 to 28 ms |

The last four rows were only flags, and were not committed.
ZGC stays, and the generator now sets a soft limit on its heap once the bids are sealed (3e69020), which should behave like the third
row after the first 2 GB. That was not timed by itself. The hope had been several times cheaper. What is left is one write,
one read and a cold connection's state for each bid, so the standard day's last second needs about 8 busy cores.

## Stalls

On 14 load hosts, the generator's lateness at the 99.9th percentile was 400 to 750 ms, and a calm day's worst seconds each belonged to one host.
The guesses were handshakes, the compiler and the kernel's table of files. All three were wrong.

| cause | evidence | change |
| --- | --- | --- |
| The collection before the opening outlasted its 1.5 s, and the replay waited for it | hosts sent their first row up to 986 ms late | it runs beside the replay |
| Fresh memory is slow in a virtual machine | a burst's first large array cost the replay 150 ms of processor time, and event loops stalled for 220 ms in the kernel. That ZGC was committing a page is inferred | `rehearse load` touches its heap at its start |
| A young collection at the peak | it took 0.7 of a core for a second, and that host's waits were twice the others' | a collection 18 s before the close, and 3 GB of headroom |

The first change brought a whole day's lateness to about 150 ms, and the other two to 11 and 16 ms. No bid is sent earlier or timed differently.
A host that loses two cores to its neighbours still makes its traders the slowest.

## One core, with links

A linked bid is signed when it is sent. A profile of a one-core host's last 8 s had signing in groups of a few at 17% of the time outside the compiler, and a wake of the event loop
for each group. The compiler took a third of all. These are three runs each in turn, of 40,000 bids in 20 s, on a shared machine. The last 8 s have about 21,000.

| each on top of the one before | processor time in those 8 s without the compiler, s | lateness at 99.9%, ms | rush wait, ms |
| --- | --- | --- | --- |
| before | 2.31; 2.39; 2.05 | 12; 10; 10 | 394; 293; 211 |
| the client signs a request's bids together, as it leaves | 1.91; 1.84; 1.83 | 14; 15; 13 | 268; 212; 365 |
| the compiler yields once the bids are sealed | 1.82; 1.83; 1.99 | 9; 6; 8 | 249; 200; 254 |

The rush waits overlap. The rest of the profile is flat.

## Ports

Free ports were first found by binding and closing. With several rehearsals starting at once, some died of "address
already in use". Two causes were removed (564e37d, 47ba65c). The ceremony's network thread could shut down without closing its listening
socket, so the node in the same process could not bind it. And a port that is free when chosen can be chosen by another
run before the validator binds it, so a run now claims a block of 64 by holding its first port. The blocks lie below the
range given to outgoing connections, which could otherwise take a killed validator's port before it restarts.
