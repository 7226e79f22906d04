# Where the time goes

## The question

On one 32-core machine, 21 validators and the load starve each other, and there is no round trip. So a run there cannot say how much of
the rush and the close is arithmetic, and how much is waiting for messages or for the slowest machine. That needs four cores for each validator:
21 machines, and 14 for the load, 20 ms apart. The days are the standard one with 1% of late bids, calm and with 7 validators silent from 3 s before the close.

## The method

`benchmarks/machine-samples.py` runs on every machine, and reads the kernel's counters for the processors, the disk, TCP and each thread four times a second.
`benchmarks/where-time-goes.py` joins them with the steps that each validator logs. The machines are virtual, with four AMD EPYC cores and AVX-512, and their traffic passes through
tunnels on those same cores. "Sending" is the tunnel's threads. "Kernel" overlaps with it. The kernel's own figures come from sampling, so a row can add up to a little more or less than four.

## Before the speed work of 6.0.0 (3a8ab191)

Each day ran once, on one cluster, with a client for each account. The real day's rehearsal did not exist yet, so these are bare days.

| | calm | 7 silent | the limit, and how it was counted |
| --- | --- | --- | --- |
| timely bids missed | 3 | **42,238** | 0 |
| typical wait, ms | 120 | 125 | 62: the client's round trip, and 3.5 ticks of 10.5 ms of travel and 1.2 of syncing |
| slowest 1%, ms (one load host's 107,000 bids) | 268 | 2,892 | 74: a bid that has just missed a tick waits for one more |
| rush wait, ms | 551 | 5,603 | 110, and 250 with 7 gone, as estimated for 4.0.0 |
| results, s | 3.09 | 13.3 | about 0.5: 24 trips of 10.5 ms, and about one core-second of arithmetic that needs the cut or the blinds, on four cores |
| CPU a bid, µs | 1,518 | 1,590 | 350, from [programs that each do one step](../docs/performance.md#the-roofline) |
| promises | held | 205 bids were passed over | |

**When the machines finished,** in ms after the close. With 7 silent, only the other 14 are counted.

| phase | calm: half | 90% | last | 7 silent: half | 90% | last |
| --- | --- | --- | --- | --- | --- | --- |
| voting has stopped | 3 | 36 | 74 | 40 | 83 | 140 |
| the cut is in the log | 361 | 389 | 484 | 1,850 | 1,896 | 1,945 |
| the cut's batches are checked | 459 | 981 | 1,400 | 2,306 | 3,920 | 4,320 |
| the rows are hashed, beside the next phase | 1,989 | 3,068 | 3,512 | 3,917 | 8,207 | 9,204 |
| all shares are combined | 1,937 | 1,943 | 1,953 | 10,285 | 10,441 | 10,615 |
| the heads are open | 2,877 | 2,904 | 3,137 | 12,818 | 13,112 | 13,122 |
| the result is served | 3,026 | 3,061 | 3,107 | 13,253 | 13,261 | 13,269 |

**What the median validator's four cores did,** up to the 90%.

| calm | computing | kernel | stolen | idle | of which sending | disk busy | TCP segments a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 90 to 10 s before the close | 0.64 | 0.64 | 0.56 | 2.31 | 0.59 | 8% | 16,000 |
| the last second | 1.83 | 1.23 | 0.20 | 0.67 | 1.04 | 16% | 46,000 |
| until the cut is logged | 2.59 | 0.91 | 0.16 | 0.29 | 0.77 | 5% | 23,000 |
| until the shares are combined | 2.27 | 1.08 | 0.32 | 0.23 | 0.96 | 5% | 30,000 |
| until the heads are open | 2.39 | 0.69 | 0.20 | 0.55 | 0.58 | 1% | 16,000 |

| 7 silent | computing | kernel | stolen | idle | of which sending | disk busy | TCP segments a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 to 3 s before the close | 1.33 | 1.03 | 0.11 | 1.43 | 0.92 | 14% | 37,000 |
| 3 to 1 s before | 1.28 | 1.32 | 0.11 | 1.11 | 1.22 | 6% | 42,000 |
| the last second | 1.72 | 1.28 | 0.22 | 0.55 | 1.18 | 11% | 51,000 |
| until the cut is logged | 1.84 | 1.24 | 0.24 | 0.46 | 1.08 | 2% | 42,000 |
| until the shares are combined | 1.25 | 1.16 | 0.11 | 1.38 | 0.98 | 2% | 39,000 |
| until the heads are open | 1.02 | 0.42 | 0.04 | 2.51 | 0.31 | 1% | 25,000 |

**Why the last ones were last.** In nearly every phase of both days they were slower machines, which had lost 1.3 to 2.3 of their four cores to other tenants. None had more work.
On the calm day the quorum left them behind, so the tail of the result is 46 ms. With 7 silent, two such machines were among the 14, and everybody waited for them.

### What it says

- **The calm rush mostly waits** for ticks, with over two cores idle until the last 10 s. Its last second is busy, and a third of that is packets. A validator sends about 18 segments for each bid of its own.
- **The calm close is busy, but not with the opening.** Its workers get about 1.25 cores. The compiler takes 0.3 to 0.5, and late bids take most of the rest: they open 417 connections a second at each validator, only to be told `closed`.
- **With 7 silent the cluster collapses, and it is coordination that fails.** The bytes sent fell from 21 to 13 MB a second and the disks went quieter, while packets rose and the median validator had a core idle.
  A slower tick carried less, and clients answered with more requests. After the close 72,000 unanswered bids went on asking for 10 s, on the cores that the two slow machines needed for shares.

My guess had been that this day would look like 4.0.0's, at about 500 ms and 4 s. That run had no late bids, and its machines were not starved.

## The second question

Direct instructions, rolls, standbys, the flat table and the cheaper close were each measured alone, on one machine. Do they hold together when packets are dear and some machines are starved,
on the real day, calm and with 7 silent, and on the fourfold day? A load host cannot carry more than about 1,000 real traders through the last second, so this takes 40 of them.

## The first real day (994f88ad)

These machines had **only AVX2**, and lost little time to other tenants. Each day ran once. I had planned four days, and gave the machines back after two, since the second had collapsed.

| calm | bare | real |
| --- | --- | --- |
| timely bids missed | 0 | **234,090** |
| typical wait, ms | 102 | 155 |
| rush wait, ms | 317 | 71,303 |
| results, s | 3.48 | 36.9 |
| CPU a bid, µs | 1,817 | 4,004 |
| the result at half, 90% and all of the validators, ms | 3,400; 3,420; 3,436 | 36,794; 36,990; 37,158 |
| idle cores, 90 to 10 s before the close | 2.10 | 0.94 |
| TCP segments a second then, and connections accepted | 19,000; 50 | 34,000; 245 |
| the same from the close to the result | about 10,000; 10 | 53,000; 400 |

- **The bare close had become arithmetic.** Late bids no longer dial, and the opening's workers get 2.5 cores where they had 1.25. It took 10.5 core-seconds, 8 of them before the shares were combined.
- **Real traders cost 1.1 cores from the first minute,** against a budget of 0.4. Most of that was rolls, which each validator called by itself, and their packets.
- **Then the clients made a storm that did not end.** At 17 s before the close under 0.4 core was idle, and waits passed 600 ms. Clients took that for dead connections. They pinged, dialled and fell back to asking quorums.
  A validator's listening socket overflowed 731,000 times, and the tunnels stayed full, at about 55,000 segments a second, until after the result. While it waited for its awards, a desk made 277 requests, 210 pings and 100 connections.
- One load host ran out of file descriptors, at 20 sockets for each account, and left no report. The merged check then names 52 lots whose winners no report explains. That is 2.8% of the lots, and the host had 2.4% of the rows,
  so I take them for its winners. The other 39 hosts found no wrong answer.

Every part had passed alone, with one slice of the traders against 7 validators. That slice never filled a validator, so nothing had shown what clients do when all answers are slow.

## The third question

Rolls are now rarer, and clients have one budget for dials. Does the real day fit, calm and with 7 silent? Scaled-down days on one machine have no tunnel, which was what filled.

## The second real day (d40aad07)

With AVX-512, one run each. **My own mistake burdened these days and the one before.** I had prepared them with `--own-connections`, which gave every account a second, idle client for its few raw rows.
That about doubled the connections, to near a validator's limit of 20,000 files. The option now has no effect on a real day.

| real day | calm | 7 silent |
| --- | --- | --- |
| timely bids missed: all; programs and desks; cold commands and processes | 3,852; 3,738; 97 | 973; 351; 621 |
| passed over for later bids | 87 | 570 |
| typical wait, and programs' slowest 1%, ms | 115; 873 | 119; 877 |
| rush wait, ms | 2,451 | 1,808 |
| results, s | 4.00 | 6.92 |
| awards after the result: half; 90%; all, ms | 77; 186; 1,455 | 77; 171; 7,732 |
| CPU a bid, µs | 1,938 | 1,896 |

Neither day collapsed, and every answer was right. On the calm day the tunnels were full from 4 s before the close, and six load hosts that ran late had 70% of the misses.
Desks fell back to asking quorums at the close, and made 41 requests and 9 connections each until the result. That and the rolls left the opening 1.2 cores.
With 7 silent, most misses were cold commands that had met a silent validator. I lost that day's samples by moving their file while it was open.

## The fourth question

With quiet desks and no second set of connections, what does the real day miss? And how does the bare day compare with 5.0.0's, calm and with 7 silent, on the same machines and the same rows?

## After the first speed work (fb01c08a)

Six days ran in turn on one group of machines with AVX-512: 5.0.0's bare days, this build's on the same rows, and the real days. [Performance](../docs/performance.md) has their figures, and the limits are those of the first table.
The slowest 1% of one load host's bids in the last 20 s took 265 ms on 5.0.0 and 184 now, and with 7 silent 2,335 and 437.

**When the machines finished,** in ms after the close: half; 90%; the last. With 7 silent, only the other 14 are counted.

| phase | bare, calm | bare, 7 silent | real, calm | real, 7 silent |
| --- | --- | --- | --- | --- |
| the cut is in the log | 178; 201; 295 | 461; 491; 499 | 449; 505; 576 | 1,594; 1,651; 1,690 |
| the cut's batches are checked | 234; 291; 474 | 594; 706; 739 | 738; 1,184; 1,497 | 2,029; 2,326; 2,979 |
| the rows are hashed, beside the next phase | 906; 1,343; 1,676 | 1,536; 2,049; 2,173 | 2,817; 4,414; 5,115 | 3,927; 6,080; 8,509 |
| all shares are combined | 856; 872; 893 | 2,368; 2,399; 2,410 | 3,470; 3,498; 3,525 | 12,858; 12,910; 12,921 |
| the heads are open | 1,339; 1,363; 1,372 | 2,893; 2,945; 2,957 | 4,212; 4,246; 4,259 | 15,554; 15,717; 15,819 |
| the result is served | 1,481; 1,537; 1,591 | 3,117; 3,178; 3,200 | 4,367; 4,451; 4,512 | 15,855; 15,919; 16,096 |

**What the median validator's four cores did,** up to the 90%. "Ahead" is the workers of the lowest priority, which make shares before the close.

| day and phase | computing | kernel | stolen | idle | of which sending | of which ahead | disk busy | TCP segments a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bare, 90 to 10 s before the close | 0.60 | 0.71 | 0.53 | 2.13 | 0.65 | 0.05 | 10% | 16,500 |
| bare, the last second | 2.12 | 1.10 | 0.13 | 0.57 | 0.97 | 0.91 | 17% | 41,000 |
| bare, until the shares are combined | 2.82 | 0.67 | 0.13 | 0.26 | 0.54 | 0.60 | 6% | 14,000 |
| real, 90 to 10 s before the close | 0.90 | 0.78 | 0.41 | 1.89 | 0.73 | 0.05 | 10% | 23,000 |
| real, the last second | 2.00 | 1.20 | 0.23 | 0.52 | 1.08 | 0.08 | 16% | 57,000 |
| real, until the shares are combined | 2.28 | 0.83 | 0.22 | 0.37 | 0.68 | 0.22 | 4% | 23,000 |
| real with 7 silent, the last second | 1.87 | 1.34 | 0.36 | 0.31 | 1.16 | under 0.1 | 17% | 64,000 |
| real with 7 silent, until the shares are combined | 2.06 | 1.05 | 0.19 | 0.61 | 0.86 | | 3% | 35,000 |

**Why the last ones were last.** In the early phases it was a machine that lost about two cores to other tenants: one on the bare calm day, two on the real calm day, and one of the 14 on the real day with 7 silent, where everybody waits for it.
On the bare day with 7 silent no survivor was starved. The later phases end together, since each waits for a quorum.

### What stands in the way

- **The machines are busy, so each needs less to do.** Real traders add 16,000 segments a second to the last second, and about 0.3 core of work that is probably roll calls. That takes the core on which a bare day makes its shares ahead, 0.91 against 0.08.
  So the same cause gives the real day its long waits and its three further seconds of shares.
- **Programs still dial and ping during bidding:** 81,000 connections and 221,000 pings, and desks 57,000 and 170,000. The rehearsal starts its traders 150 s before the close, so it has spares being opened in the rush that a real morning would have opened earlier.
- **With 7 silent, waiting clients still feed the delay.** Until their awards, desks made 831,000 requests and 118,000 connections, against 53,000 and 11,000 on the calm day. The same day took 6.9 s on other machines, so one run says little about its size.
- **Cold commands** do not move on from a silent validator in time. They had 45% of that day's misses, with 2% of its rows.
- **Misses gather at a few load hosts.** On the real calm day five of 40 had 92% of them, and the median host missed 6. Two of the five had lost over a core to other tenants, and the others are not explained. No host missed none.

I had expected the second set of connections to explain much of the earlier real days. Without it the calm day was no better: 3,082 missed against 3,852, on machines with more stolen time.

5.0.0's calm day reported 115 wrong balances, all at one load host. Each example is too high by exactly that account's charge, and I had listed the next day, which refunds the charges, without waiting for every host to have read them.

## The fifth question

Desks are now quiet around a close, rolls no longer queue behind the opening, and a cold command reads once. What does the real day miss now, calm and with 7 silent, and what fills the last seconds?

One run each at 3bb8cc3c, with AVX-512. Three validators had about two cores stolen, and two of those were among the 14 survivors.

| real day | calm | 7 silent |
| --- | --- | --- |
| timely bids missed; passed over | 96; 22 | **15,474**; 180 |
| rush wait, ms | 2,402 | 5,341 |
| the cut is logged: half; 90%; the last, ms | 632; 692; 1,060 | 2,983; 3,404; 3,734 |
| all shares are combined | 2,091; 2,107; 2,493 | 13,914; 13,957; 13,962 |
| the result is served | 2,863; 2,891; 2,967 | 15,850; 15,898; 16,139 |
| the median validator in the last second: computing; kernel; stolen; idle | 1.99; 1.10; 0.24; 0.53 | 1.78; 1.25; 0.48; 0.30 |
| its segments and new connections a second | 53,700; 111 | 63,900; 400 |

The calm day had improved thirtyfold, and the other collapsed. Every receipt waited for the two starved survivors, and clients answered with dials and copies. After the close failed roll calls were worked out again and again,
and readers searched quorums, which left the opening 0.39 of a core for 11 s.

## The sixth question

Lone bids now travel as datagrams, and a validator that lags gets few handshakes. Does that free the tunnels, and does the day with 7 silent still collapse?

One run each at ba36d3ee, with AVX-512. **No machine was starved this time,** so the day with 7 silent does not show that the collapse is mended.

| real day | calm | 7 silent |
| --- | --- | --- |
| timely bids missed; of those, by real processes | 14; 14 | 31; 21 |
| rush wait, ms | 765 | 1,021 |
| the cut is logged: half; 90%; the last, ms | 186; 191; 209 | 459; 468; 473 |
| all shares are combined | 818; 832; 839 | 2,040; 2,053; 2,063 |
| the result is served | 1,544; 1,594; 1,678 | 2,833; 2,847; 2,849 |
| the median validator in the last second: computing; kernel; stolen; idle | 2.15; 1.08; 0.07; 0.66 | 1.90; 1.19; 0.09; 0.79 |
| of which the tunnel, and shares made ahead | 0.76; 0.78 | 0.85; 0.36 |

The tunnel took 0.84 of a core in the run before, so datagrams saved about a tenth of it, far less than their count of packets had suggested.

## The seventh question

One run says little when machines differ so much. What do three calm real days and three with 7 silent give, in turn on one group of machines, with a new seed?

These machines had **only AVX2**, and lost little time to other tenants. The six days were at ac23b1f9, and the first two were sampled.

| | calm | 7 silent | the limit, as counted above |
| --- | --- | --- | --- |
| the cut is logged: half; 90%; the last, ms | 294; 320; 320 | 551; 589; 589 | |
| all shares are combined | 2,379; 2,383; 2,383 | 4,432; 4,449; 4,449 | |
| the heads are open | 2,977; 3,051; 3,051 | 5,610; 5,614; 5,614 | |
| the result is served | 3,227; 3,264; 3,264 | 5,880; 5,935; 5,935 | about 500 with AVX-512, and 800 without |
| the last second: computing; kernel; stolen; idle | 2.21; 1.07; 0.09; 0.62 | 1.88; 1.24; 0.32; 0.53 | |
| of which the tunnel, and the disk's busy time | 0.84; 15% | 0.94; 15% | |
| until the shares are combined: computing; kernel; stolen; idle | 2.77; 0.72; 0.23; 0.23 | 2.64; 0.82; 0.19; 0.33 | |

The validators finish together, since each phase waits for a quorum, and the last was not a starved machine.

### What stands in the way now

- **On AVX2 the close is arithmetic.** The opening's workers have about 2 cores for 2 s, and for 4 s with 7 silent, because the last seconds leave at most 0.5 core to make shares ahead.
- **Misses gather at single load hosts.** One host had 40 of the first calm day's 53, and one had 296 of the second silent day's 405. Whether those were the hosts' own stalls is not traced.
- **With 7 silent, some traders wait 6 to 25 s.** On two of those days three load hosts ran seconds late, and the one with no late host still had awards after 9 s. Removing a growing wait (c2dfc5ab) had been expected to cure that, and did not.
- **A real process takes 1.7 s at the median** on a load host, and is timely at 2 s. Those were nine of the ten passed-over bids that the reports of the sixth run name. They ran under `nice` until 9197ccae, so the runs before and after are not comparable.
- **A day with 7 silent and a starved survivor** has not been played since it collapsed.

## The eighth question

Why do some traders wait for seconds with 7 silent, and why do misses gather at single load hosts? Only the first two of those six days were sampled, and the load hosts' logs were not kept.
And what limits the three harder days, which this release has not played: four times the bids, large books with 7 silent, and lost packets? One machine has neither the cores for the first nor the tunnels for any.

One run each at 6bd8f80c, and two of the real day, with AVX-512. The bare days had 14 load hosts, and all but the fourfold one a client for each account.

| | real, 7 silent | fourfold | books of 11,000 rows, 7 silent | 0.5% lost, 5 ms of jitter |
| --- | --- | --- | --- | --- |
| timely bids missed; passed over | 24; 27, and 4; 16 | 32,513; 55 | 0; 0 | 0; 0 |
| rush wait, ms | 1,402, and 21,266 | 3,670 | 580 | 444 |
| the cut is logged, at 90% of the validators, ms | 461 | 446 | 247 | 213 |
| its batches are checked | 739 | 2,464 | 258 | 311 |
| a quorum has combined all shares | 2,932 | 6,547 | 613 | 725 |
| the heads are open | 3,467 | 7,456 | 873 | 1,309 |
| the result is served | 3,600 | 8,151 | 1,227 | 1,425 |
| the last second: computing; kernel; stolen; idle | 1.85; 1.19; 0.15; 0.67 | 1.70; 1.33; 0.07; 0.67 | 0.70; 0.50; 0.08; 2.72 | 2.01; 0.92; 0.08; 0.64 |
| until the shares are combined | 1.73; 0.77; 0.18; **1.16** | 2.35; **1.02**; 0.05; 0.48 | | 2.63; 0.69; 0.08; 0.44 |

- **The rush wait of 21 s was my own mistake.** On a cluster's second day a load host needs 40 to 66 s to make its traders, and I had listed the day without waiting for that. 38 of 40 hosts said that their traders were not ready when bidding opened,
  and the worst second was 90 s before the close. The seventh run was driven in the same way, so its 4 and 21 s probably have that cause too, but its logs are gone. From here on each day is listed only once every load host is ready.
- **With 7 silent and AVX-512 the close waits.** The median survivor has over a core idle until the shares are combined, and its opening's workers use 0.74.
- **The fourfold day is full from 10 s before the close.** After it the kernel still takes a core, although the tunnel needs only 0.3.
- Every bid that a real day's report names as passed over was a cold command's.

## The ninth question

Waits now leave a silent validator, the port takes the oldest entries first, and rows give way to shares. What is left of the real day's misses and waits, with every slow bid traced?
And is the fourfold day's kernel time the first touch of a growing heap, so that a second such day on the same processes is quicker?

One run each at 04dc35e3, on machines with **only AVX2**. The real days had 48 load hosts, of which 8 ran only the 50 accounts that start real processes. That is an easier set-up than the 40 before, so the product cannot claim the whole difference.
Tracing was on at the load hosts, and the validators logged their compilations.

| | real, calm | real, 7 silent | fourfold, first day | fourfold, second day |
| --- | --- | --- | --- | --- |
| timely bids missed; passed over | 112; 0 | 2; 7 | 452,785; 7 | 337,723; 0 |
| rush wait, ms | 1,159 | 1,417 | 4,366 | 3,443 |
| the cut is logged, at 90% of the validators, ms | 328 | 647 | 394 | 336 |
| its batches are checked | 760 | 1,557 | 1,870 | 1,119 |
| a quorum has combined all shares | 2,471 | 4,803 | 11,664 | 10,361 |
| the heads are open | 3,207 | 6,240 | 13,935 | 12,326 |
| the result is served | 3,456 | 6,649 | 14,965 | 13,456 |
| the last second: computing; kernel; stolen; idle | 2.05; 1.21; 0.13; 0.59 | 2.02; 1.21; 0.22; 0.55 | 2.00; 1.19; 0.08; 0.55 | 2.42; 0.85; 0.10; 0.53 |
| until the shares are combined | 2.62; 0.80; 0.20; 0.34 | 2.50; 0.90; 0.18; 0.44 | 2.93; 0.63; 0.05; 0.38 | 3.06; 0.45; 0.05; 0.39 |

- **With 7 silent the last awards came 1.3 s after the result.** I took the long waits for gone, and the next run showed that they are only rarer.
- **Every miss of the calm day was due within 400 ms of the close,** when receipts take longer than that on these cores.
- **A growing heap does cost the first large day** about 0.35 core of kernel time and 0.15 of collection. The second day still missed 338,000, so that is not what stands between these cores and the fourfold day.
  They are full from 10 s before the close, and then have 25 core-seconds of shares left.

## The tenth question

What does the finished release give? That takes three calm real days and three with 7 silent, in turn. And on the bare days, how does it compare with 5.0.0 when the two alternate on the same machines and rows:
three times calm, three times with 7 silent, and once each with lost packets, large books and four times the bids? Four groups of machines run side by side, so only figures within a group compare.

[The figures](figures-of-6.md) are from a0b84c4b. Each group was a mixture, in which 3 or 4 validators had AVX-512, and no validator lost much time to other tenants but one, once.
These are the times at which 90% of the validators, or of the survivors, had finished each phase, in ms after the close. The logs keep only their ends, so the real days are the fifth and the fourth, and the latter has 13 of its 14.

| day | cut logged | batches checked | shares combined | heads open | result | the last second: computing; kernel; stolen; idle | the same until the shares are combined |
| --- | --- | --- | --- | --- | --- | --- | --- |
| real, calm | 242 | 397 | 1,367 | 1,900 | 2,095 | 2.31; 1.06; 0.04; 0.56 | 2.54; 0.90; 0.34; 0.22 |
| real, 7 silent | 444 | 744 | 3,131 | 3,766 | 3,945 | 2.07; 1.20; 0.13; 0.60 | 2.42; 0.74; 0.24; 0.49 |
| calm, 5.0.0 | 241 | 504 | 2,626 | 3,231 | 3,449 | 2.03; 1.32; 0.16; 0.48 | 2.34; 1.05; 0.37; 0.25 |
| calm, 6.0.0 | 225 | 380 | 1,217 | 1,797 | 1,986 | 2.26; 1.09; 0.05; 0.60 | 2.90; 0.59; 0.17; 0.27 |
| 7 silent, 5.0.0 | 491 | 1,652 | 5,407 | 6,145 | 6,404 | 1.90; 1.41; 0.35; 0.33 | 2.14; 0.90; 0.27; 0.73 |
| 7 silent, 6.0.0 | 360 | 531 | 2,224 | 2,976 | 3,148 | 2.09; 1.12; 0.08; 0.61 | 2.43; 0.54; 0.13; 0.87 |
| books, 5.0.0 | 231 | 266 | 391 | 1,907 | 3,770 | 1.37; 0.59; 0.00; 2.02 | 2.79; 0.52; 0.00; 0.68 |
| books, 6.0.0 | 211 | 236 | 342 | 715 | 1,090 | 1.03; 0.56; 0.00; 2.41 | 2.23; 0.43; 0.00; 1.31 |
| fourfold, 5.0.0 | 361 | 3,918 | 10,381 | 11,939 | 12,802 | 1.94; 1.47; 0.04; 0.43 | 2.88; 0.73; 0.07; 0.31 |
| fourfold, 6.0.0 | 333 | 1,573 | 7,845 | 9,418 | 10,562 | 2.27; 1.14; 0.05; 0.47 | 3.07; 0.60; 0.08; 0.23 |

The bare calm and silent rows are each release's first run. The limit for the results is [1.3 s calm and 1.7 s with 7 gone](the-close.md#the-real-days-heads).

### What is left

- **The gain over 5.0.0 is in the shares.** They end 1.4 s sooner on a calm day and 3.2 s sooner with 7 silent. From there to the result takes 0.8 to 1 s in both releases.
- **The calm rush wait fell by only a fifth** at the median load host, from about 300 to 240 ms. The median wait did not move, since it is ticks and round trips.
- **A starved client may have got worse.** One load host lost 2.0 to 2.3 cores on three days, and missed 196 and 362 bids with 6.0.0 and 37 with 5.0.0.
  Standbys and datagrams give a client more to do, but nothing was traced.
- **The real day's zero is not all the product's.** These machines were quicker than the ninth run's, and had 8 more load hosts than the seventh's.
- **Long waits for awards remain with 7 silent:** 2.3 s once, and 11 s on the last day, a few seconds after the silent validators had returned. Tracing was off.
- **Rows that wait for idle cores were kept without a measured gain,** because these figures were taken with them. [The close](the-close.md#the-slowest-survivor) has the trial.
- The restart at the close was not played on separate machines, and neither was a spare that has practised. The budget was spent.

## The eleventh question

A real day on which 3 validators restarted at -47 s and 7 were killed at -2 s missed 46,644 timely bids with 6.0.0. No counter separated the ways in which a slow cluster makes more work.
Which of the clients' paths send the packets of the last seconds, and in which methods do warm and restarted validators spend them? One machine has no tunnels, and cannot hold 40,000 traders beside 21 validators.
That takes one such day and one calm day, on 69 machines, with every request counted by its cause and three validators profiled.

One run each at 97b86d4a, with AVX-512 on all machines. The counting walked each request's stack, and took up to 0.18 core of a load host. It is in the history as a commit and its revert.

| real day | calm | restarts, then 7 killed |
| --- | --- | --- |
| timely bids missed; passed over | 2; 0 | **6,569**; 8 |
| rush wait, and at the median load host, ms | 1,613; about 330 | 2,955; about 2,200 |
| a program's typical bid, and its slowest 1%, ms | 114; 628 | 109; 937 |
| the cut is logged: half; 90%; the last, ms | 249; 264; 266 | 1,305; 1,370; 1,373 |
| its batches are checked | 347; 376; 458 | 1,844; 2,059; 2,199 |
| all shares are combined | 1,142; 1,149; 1,166 | 4,255; 4,269; 4,271 |
| the heads are open | 1,649; 1,666; 1,667 | 5,290; 5,306; 5,323 |
| the result is served; its limit is 1,300 and 1,700 | 1,855; 1,895; 1,907 | 6,168; 6,299; 6,553 |
| the settlement | 3,210; 3,220; 3,236 | 8,673; 8,691; 8,694 |
| the median validator's last second: computing; kernel; stolen; idle | 2.26; 0.97; 0.09; 0.58 | 1.99; 1.30; 0.37; 0.29 |
| its disk's busy time, segments and new connections a second | 18%; 36,000; 69 | 12%; 60,000; 327 |
| from the cut until the shares are combined | 2.52; 0.96; 0.30; 0.18 | 2.23; 1.05; 0.28; 0.34 |

No survivor lost more than 0.34 core in the last 2 s, so the day needs no starved machine to fail. This is what all clients sent in each second of it, by the paths of their policy.

| seconds from the close | -3 | -2 | -1 | 0 | 1 and 2 |
| --- | --- | --- | --- | --- | --- |
| first requests | 34,000 | 34,000 | 35,700 | 10,800 | 500 |
| 1. late copies | 0 | 5,600 | 34,300 | 15,800 | 4,100 |
| 2. after a refusal or failure | 0 | 2,300 | 1,400 | 800 | 800 |
| 3. `Waiter` | 0 | 400 | 3,400 | 2,300 | 0 |
| 4. pings that seek life | 100 | 1,600 | 10,800 | 31,100 | 1,200 |
| 5. those that went as datagrams | 55,200 | 42,400 | 52,600 | 6,100 | 100 |
| 6. dials, with their pings and proofs | 1,800 | 5,700 | 13,500 | 23,400 | 17,600 |
| 7. `SilenceWatch`, `Upkeep` | 300 | 600 | 5,800 | 11,000 | 2,900 |
| 8. standbys | 26,400 | 13,400 | 8,500 | 0 | 0 |
| 9. rolls | 1,800 | 2,400 | 3,600 | 6,300 | 3,300 |
| 10, 12. other reads | 0 | 200 | 0 | 0 | 200 |
| 11. watches and polls for awards | 0 | 11,800 | 5,600 | 43,200 | 13,900 |
| all | 64,500 | 78,000 | 122,500 | 144,800 | 44,500 |

- **The first requests stayed level, and everything else doubled the total.** Late copies came first, and then pings and dials. Cold commands made about half of the dials.
- **The kill itself reopened 17,000 watches in the last 2 s,** and the first second after the close had 43,000 polls for awards. Neither had been suspected.
- The validators' own paths were small here. All survivors together proposed 3,522 copies and stood in 12,247 times in the whole day, and refused 19,993 entries as too slow for their clients. Their repeats had no counter yet.
- **Every packet waited for a core.** The tunnels' threads waited 3.8 s in the last second, against 0.7 when calm.
- Roll calls took 0.23 core of the urgent workers, and 0.06 of the core thread.
- The last validators with their amounts were the three that had restarted. [A late practice](late-practice.md) is for that.

A third day, with six restarts, missed over 18,000. I stopped its validators before two load hosts had reported, so it has no verdict.

## The twelfth question

There are now two rival owners of a client's pacing: [a budget](one-budget.md) and [a timer](one-timer.md). The simulator has no tunnels, handshakes or compilers, and one machine cannot carry the whole crowd.
Which of them misses fewer bids at full size, on the day with restarts and on the day with liars? Two groups of 69 machines each play one of those days with both.

One run each, with AVX-512 on all machines. The budget was at 4145b8f6a, and the timer had the same validators.

| | restarts, budget | restarts, timer | liars, budget | liars, timer |
| --- | --- | --- | --- | --- |
| timely bids missed | 4,163 | 4,909 | 0 | 8 |
| the same without the first load host | 2 | 118 | 0 | 8 |
| rush wait, ms | 6,279 | 5,173 | 815 | 2,107 |
| the same at a middling load host | 569 | 840 | 397 | 382 |
| time to results, s | 4.3 | 4.3 | 2.3 | 2.4 |
| the median validator's last second: computing; kernel; stolen; idle | 2.11; 1.19; 0.22; 0.40 | 1.99; 1.27; 0.27; 0.41 | 2.16; 1.12; 0.11; 0.56 | 2.11; 1.14; 0.14; 0.54 |

The budget was kept. **The first load host of the restarts' group was itself overloaded.** It ran at about half the others' speed, had the busiest account and 55,000 rows, and had under 0.2 core idle from -40 s on.
Its busiest desk fell over 4 s behind, so 980 of its bids were passed over, which fails the check of progress. That shows what a trader's own full machine costs it, and says nothing of either design.

## The thirteenth question

Does the day with restarts now miss no bid, three times in turn with 6.0.0 on the same machines? What do a survivor at half speed, lost disks, slow and isolated validators, liars and a calm day give, with new seeds?
And how do the two releases compare on the bare days with no quorum and with four times the bids? Three groups of machines play those side by side.
So that no half-speed load host again has the busiest account, the four quickest of each real group get the first four slices, for both releases.

[Performance](../docs/performance.md) has the figures, at ad5a48ff, with AVX-512 on all machines. These are the phases of the day with restarts, in its three pairs of runs.

| at 90% of the survivors, ms after the close | 6.0.0 | 7.0.0 |
| --- | --- | --- |
| the cut is logged | 1,125; 1,372; 1,240 | 342; 338; 492 |
| its batches are checked | 1,542; 1,888; 1,965 | 644; 522; 812 |
| all shares are combined | 3,995; 4,674; 4,622 | 2,262; 2,421; 2,480 |
| the heads are open | 4,945; 5,494; 5,616 | 2,852; 3,010; 3,027 |
| the result is served; its limit is 1,700 | 5,543; 6,032; 6,443 | 3,246; 3,285; 3,260 |
| the same at half of them, and at the last, in the first pair | 5,372; 5,547 | 3,140; 3,289 |
| the settlement | 12,661; 8,500; 9,340 | 5,019; 4,772; 4,891 |

| the median survivor in the first pair | computing | kernel | stolen | idle | disk busy | segments/s | connections/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6.0.0, the last second | 1.97 | 1.31 | 0.39 | 0.28 | 13% | 61,000 | 274 |
| 7.0.0, the last second | 2.10 | 1.12 | 0.10 | 0.62 | 14% | 43,000 | 133 |
| 6.0.0, from the cut until the shares are combined | 2.22 | 0.95 | 0.25 | 0.50 | 3% | | |
| 7.0.0, the same | 2.23 | 0.93 | 0.21 | 0.52 | 4% | 24,000 | 40 |

| all traders, from the close until their awards, in thousands | 6.0.0 | 7.0.0 |
| --- | --- | --- |
| requests | 174; 214; 280 | 75; 76; 77 |
| pings | 94; 92; 126 | 7; 7; 8 |
| dials | 25; 26; 49 | 4; 3; 3 |

The count by path was not repeated, since it loads the load hosts. A program's typical bid took 110 ms, and its slowest 1% 373 to 472, against 587 to 1,262.
The changes were measured together here. Their own entries have what each gained in the simulator or on one machine.

### What stands in the way

- **Six refills beside seven crashes are worse than in 6.0.0:** 37,414 and 16,531 missed, against 10,552. The six take almost no bids, 1,200 to 6,600 each, so eight validators take about 110,000 each, and their tunnels' threads wait 8 s in the last second.
  What is new is that 4 to 14% of the bids miss from the moment of the kill, where 6.0.0 lost none before -1.2 s. The traces show one lane whose wait grows from 0.5 to 2.3 s as if it had stopped, while others are at 0.3 to 0.6 s. Clients there get `busy` for their copies, and no longer flood their way out.
  Two of the six also took 14 s longer over their refills. I suspect that a refilling voter cannot vote in a lane where it is behind, and that the repeats' backoff or the workers' new niceness keeps it behind. Neither is shown.
  Replacing lost connections until 5 s before the close missed 261 against 297 in six simulated days, which is within their spread, and was reverted.
- **The rush wait is set by the fullest load host.** Its median over the hosts is 345 ms when calm and about 550 with 7 gone, and the day's figure is up to six times that. A load host runs 1,000 traders on about 2.8 cores in the last second, and the calm day's 255 misses were at two that lost 1.5 and 2.1 cores.
- **With 7 gone, the shares take 2 s,** while the median survivor has half a core idle, since each chunk needs the slowest. The last second leaves only 0.3 core to make them ahead.
- **No core is idle in the calm day's last second,** but 0.53. Shares made ahead [take whatever is saved](last-seconds.md).
- **The fourfold day missed 20,501 against 10,709,** in one pair. One validator lost 0.7 core in the first run, and none over 0.25 in the second, so that may be no regression. Three quarters of its misses were due in the last 400 ms.
- **After an outage the last validator is the wait.** It was started at 30 s, and the cut was logged 7 s later. It had checked its batches after 5.5 s more, and the result came 3 s after that. It computed on under one core meanwhile, so its start is serial.
- **Cold commands** are 21 of the 36 misses with 7 cut off, and all of the passed-over bids that its report names.
- **With `slow_few` the median wait is 190 ms from the moment of the fault,** where it was 110, with as many ticks. The day with liars had 186, and [the earlier one](#the-twelfth-question) 112, with no change to the lanes between them that would explain it. Neither is traced, and 6.0.0 was not played.
  Three load hosts with idle cores also had programs whose bids from -4 s ended turned away.
- **On one machine [the cliff is still there](slow-survivor.md#the-cliff-is-still-there)** with a survivor at 15%. The one-core shards were not played.
