# Forty thousand readers at the close

A trader has bid on about 38 lots and wants their results, verified, within 5 s of publication. Nobody may slow the opening by
asking.

## What to ask for

| option | per reader | measured with 40,000 readers |
| --- | --- | --- |
| the whole result | 2,000 lots to download and hash | not run. By its size it is several GB in all |
| one request for each lot | 38 requests and 38 certificates | medians of 48 to 51 s, none within 5 s. One of the four reader processes timed out |
| one request, one certificate, 38 paths | 1 request | medians of 5.1 to 7.4 s, the last at 13.4 s, 35% within 5 s |

Both runs had 21 validators, the readers and much unrelated work on one 32-core machine, at a load average of 40 to 80. They
are one run each. The gap between the two is far beyond that noise; the absolute figures are not. The second option is still
there as `Reader.lot`, which is right for one lot. The third is `Reader.lots`. The crowd was committed
only with the third (6fecc15).

## What the crowd cost the validators

We expected a parked long poll to be nearly free. From the close until the readers had left, the validators used 225
processor-seconds, against 33 and 50 with no crowd: over 4 ms a reader. The result was signed after 3.8 s, against 1.6 and 2.2.

We have no profile of that, but the client's code shows one cause. A poll lasted 4 s, and "not yet" counted as a failure, so the
reader moved to another validator and made a new TLS connection. With the result at 3.8 s and the answers later still, most of
the crowd will have done so just when the validators were busiest, and a longer opening would repeat it every 4 s.

Never moving would let a validator that lies with "not yet" hold a reader for ever. So a reader now takes turns between its
standing connections, and replaces one at every sixth poll (f3cb6bb). One such liar costs it at most 4 s; two cost it about 24. A silent
or dead validator is still left at once. `ReaderTest` checks the order of the polls.

Reading for the same mistake found two more, neither measured:

- `gavel auction results --wait` waited for the auction's stage. That has no proof, so it took seven validators, and each
  looked again every 50 ms on its core thread. For 40,000 readers that is 270,000 tasks a second on each. It now waits for one
  lot's result, and asks for the stage only then (f3cb6bb).
- The first desk read its funds, the clock and the auctions every 2 s, each from seven validators. It now reads them after a
  change and once a minute (0572f2b), and waits for the end as above.

## The crowd again

Measured again on an idle 32-core machine with 21 validators, the crowd still missed. The release served 5 and 8% within 5 s
in two runs (in a third the readers connected too late). With the faster close (cfcf780), two runs served 3 and 5%, and one all of them, by 4.6 s.
The slow runs probably fed on themselves: a poll that has no verified answer after 4.6 s goes to a second validator, with a
new handshake.

I had expected the validators to be the limit. Processor time by thread, with 7 validators, says otherwise. Their API threads
used about 0.3 ms for each reader, the request and the reply together. The readers' processes used about 60 core-seconds in the
same few seconds. Of those, 25 were their compilers, and about 10 were the kernel under the verifying threads, probably giving
pages to a heap that starts at 64 MB. Four cold JVMs, each sized for all 32 cores, were timing themselves.

So the crowd now practises before the close, on the listing and on a made-up result, and the measurement gives each process
a quarter of the cores and its heap in advance. Each reader still verifies its own certificate and paths. The crowd also stays
connected until the 5 s are over, since one process's hanging up slowed the rest. On the validators' side, the practice
auctions now have readers who wait and ask for many lots. I changed these together and cannot say what each gave (cfcf780, 71121b7). Three runs
on a busy machine served 100, 94 and 100% in time ([the figures](figures-of-parts.md#readers-at-the-close)).

## A day's rows in 80 s

Reading 145 MiB of rows took 80 s at a 20 ms round trip, with the reader and the validators nearly idle. That is 1.8 MB/s, or
about 32 KiB a round trip: half of HTTP/2's default window, which is when a receiver tops it up. The client did set a 4 MiB
window for streams and for the connection. But Vert.x applies the second option in its pool, and we dial without one. All
streams of a connection shared 64 KiB, which is why sixteen at a time had hardly helped.

Through a proxy that adds 10 ms each way, 16 replies of 860 kB came at 1.8 and 1.9 MB/s with the option, and at 80 and 88 MB/s
with the window set on the connection itself (5a07f36). Results and receipts had the same limit. On the loopback it never showed.
On separate machines, a load host now has read and checked the whole day about 14 s after the result.

## One second

The target is now 1 s. I profiled 9,500 readers of 38 lots on 5 validators, which gives each validator the 1,900 that it has when 21
serve 40,000. The machine's load average was about 80, and the readers had 8 processors. All were served, at a median of 1.5 s and the
last at 1.9 s, so this run misses.

| who | processor time | of which |
| --- | --- | --- |
| a validator | 0.5 s, or 0.27 ms a reader, some of it before the result | 0.15 s on the one thread that encodes replies |
| the readers | 12.9 s, or 1.4 ms a reader | of the Java samples, a quarter are the certificate, a sixth the paths and a sixth the request |

12.9 s on 8 processors is 1.6 s, so the crowd was timing itself again, and I changed nothing on the validators' side. Encoding each lot's
proof once would save a validator less than 0.1 s. A reply is about 20 kB, so a validator sends 38 MB, which is 0.3 s at 1 Gbit/s and the
real floor. One proof for all of a reader's lots would halve that, in a new format. The command now prints the readers' own
processor time, so that a miss can be told from a crowd with too few cores (da9fdbf).

A reader whose validator vanishes while it waits still loses up to 4.6 s.

## Still open

Each open board asks its validator for a status every 2 s and downloads the whole result. A crowd of boards has not been
measured.
