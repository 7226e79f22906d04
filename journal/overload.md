# Bursts, floods and more bids than fit

## The problem

On separate machines, one account's burst of 20,000 together with 5,000 forgeries a second made the others wait 2,218 ms, and
537 bids were missed. Nobody had tried more load than the validators could carry.

## Bursts and floods

The validator already kept three queues, so that a noisy account waits behind nobody but itself. But a request is answered
whole, and a client that serves many accounts puts their entries in one request. The others then waited for the noisy
account's queue, and a suspect's is served behind all the share work. That is the likely cause of the 2,218 ms: it needs a
backlog of share work, and a flood alone on a machine with cores to spare did not show it.

| change | commit |
| --- | --- |
| A suspect's entry in a mixed request is refused at once, and a burst gets requests of its own | 3b1ea21 |
| A client that is refused as busy twice checks its own signatures, and so stops resending forgeries | 3b1ea21 |
| The bound on bulk entries is on all lanes together, because they meet at each voter in one round | 6d26b4d |

Seven validators on an otherwise idle 32-core machine, 195,000 bids in 25 s, one run each. Other work landed between the two
commits too.

| | 5d1f5a9 | 6d26b4d |
| --- | --- | --- |
| burst: the others' rush wait | 286 ms | 179 ms |
| burst: its own longest wait | 288 ms | 292 ms |
| flood: the others' worst second while it lasted | 123 ms | 107 ms |
| flood: the generator's CPU for checking forgeries | 22 s | 7 s |

The bound first gave each of 21 lanes 195 places, fewer than one request of 256, which then always took two rounds (9926c98).
f3fcf59 then replaced it: each lane has 1,024 places while its rounds are quick, and 256 otherwise.

## Past capacity

Four validators, each held to one processor, with a steady load for 12 s. Each figure is one run on a machine with a load
average of 25 to 170, so only large differences mean anything.

| commit | offered | acknowledged in time, a second | what it showed |
| --- | --- | --- | --- |
| the first release (89c0d49) | 90,000 | 660 | collapse. It also met the load cold, having no warm-up |
| 197f417 | 90,000 | 18,000 | queues of 4,096 and not 16,384, so refusals come before the client's copies do |
| 0e879ae | 90,000 | 17,000 | clients back off further each time. We had blamed their retries, and this did nothing measurable |
| 0e879ae | 60,000 | 5,400 | |
| 3e69020 | 60,000 | 26,000 | the same intake as the row above, which shows how unsteady it was |
| 2b819a4 | 60,000 | 35,000 | checks pause while a full batch waits, and a request is refused whole |

CPU by thread found the cause. The kernel gave each busy thread an equal eighth, so the four checking threads had three
times the processor that the core's thread had. They checked entries which the lane, slow for want of that thread, then
refused. And that thread looked at every entry of a request before refusing it, with up to 32,768 of them queued ahead of the
votes. Now the refusal comes first, costs the core nothing for each entry, and at most 8,192 can be ahead of a vote.

Those rows flatter the changes. Run alternately on an otherwise idle machine, 10 s of load and one run each, the commit
before all of them carried as much as the one after, and only the waits differ:

| offered | 5d1f5a9: acknowledged a second, median wait | 8cc2a18 |
| --- | --- | --- |
| 30,000 | 23,700, 1,690 ms | 26,800, 502 ms |
| 60,000 | 20,300, 2,922 ms | 18,700, 1,594 ms |
| 100,000 | 18,800, 4,071 ms | 17,100, 2,787 ms |

So throughput does not collapse, but it falls by about a third at two to four times capacity, and the first release's 660
was probably its cold start. The guess, not profiled, is that the third goes on reading and refusing the same entries several
times. A client that held back all its requests while every validator is busy would test that; it is not built.

Four validators are a harsh case. With 21, serving a bid should cost the cluster about five times as much, and refusing one the same.

One run at 197f417 broke the promise of progress: a validator's HTTP thread was blocked for 2.4 s after the close, and the
reader never got the result from it, though its log shows that it had one after 11.9 s. That was not explained, and no later
run showed it.

## Clients that feed an overload

Four rehearsals started at once on a machine with a load average of 120 all collapsed, the first release's among them, and
each generator ran out of files. A client whose own thread is behind sees every validator as late, and dials more of them. It
now gives no verdict when its timer fires late, and waits 1.5 s before a third copy or one that needs a handshake, unless the
close is nearer (c32effb). That starved case was not run again.

## Four times the day

The rush reaches 212,000 bids a second. These are single runs on 21 machines of four cores. The last two followed each other on the same processes.

| | 6bd8f80c, AVX-512 | 04dc35e3, AVX2, first day | second day |
| --- | --- | --- | --- |
| missed; passed over | 32,513; 55 | 452,785; 7 | 337,723; 0 |
| rush wait, ms | 3,670 | 4,366 | 3,443 |
| the median validator from 3 to 1 s before the close: computing; kernel | 1.69; 1.28 | 2.18; 1.31 | 2.54; 0.85 |

The target of none missed is far off. With AVX-512 a median receipt took 200 ms at 90,000 a second, 330 at 140,000 and 660 at 180,000.

- **A first day pays for its heap.** The warm-up touches 2.4 GB, and the process reached 8. The kernel's time beyond the tunnel's was 0.1 core until 80 s before the close, and 0.65 in the last second. On the second day the kernel took 0.45 core less.
  A larger reserve would exhaust a machine that runs several shards, so it stays. A reserve that follows the auction's size was not built.
- **The core thread has no slack.** It ran for 0.47 of the last seconds and waited for a core for 0.27, besides the collector's pauses. Five local validators at 24,000 a second spent about 29 µs there on each entry of their own lanes, and 1.4 µs on each of another's.
  The profile is flat: 8 µs to hash and find an entry, 7 to admit it, 5 for the batch, 4 to check it and 4 for the receipt. Hashing at the port would save about 3, and was not built.
- **With AVX2 the checks of signatures fill the cores.** The two pools that do them and the shares took 1.5 to 1.8 cores.
- **Receipts waited for the close's checks.** In the first run 1% of the last second's receipts took 3.5 s, and came when the cut's batches had been checked. A request is answered whole, so one that the close splits keeps its receipts until its other entries can be called late.
  That is from reading the code. Since aadd6600 such a request is answered 100 ms after the cut, with the rest pending. The later runs were on other machines, so its gain is not measured.

The collector also grows the heap whenever its pauses take a large part of the time, which is in the rush. On a real day one validator's went from 4,848 to 5,232 MB, 4 s after the close, with only 3,323 in use. `-XX:GCTimeRatio=1` should prevent that, and was not tried.
