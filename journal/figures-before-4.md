# Figures before 4.0.0

[Performance](../docs/performance.md) has the present ones.

## What 3.0.0 costs

The releases ran in turn, three times each, on one machine with 32 AMD EPYC cores that held 21 validators and the load. The machine was full, so the
figures compare only with each other. Each table names the commit of 3.0.0 that it timed.

    ./gavel workload day --scale 0.05 --seconds 45 --seed 7 --amend 5
    taskset -c 0-23 ./gavel rehearse day --out record --own-connections

| 75,000 bids, cold JVMs (b0b53b34) | 2.0.0 | 3.0.0 |
| --- | --- | --- |
| median wait, ms | 132; 70; 47 | 127; 78; 58 |
| rush wait, ms | 5,419; 2,466; 1,993 | 2,888; 2,152; 2,832 |
| missed bids | 115; 0; 0 | 63; 0; 25 |
| results, s | 2.4; 1.9; 1.5 | 2.6; 2.2; 2.4 |
| CPU per bid, µs | 12,901; 12,738; 12,306 | 13,204; 12,938; 12,737 |

The whole standard day ran on all 32 cores, in [parts](../docs/rehearsal.md#on-separate-machines), with seed 7, shared connections, heaps of 2,800 MiB and up to two minutes for the warm-up.
That gives a validator 1.5 cores, where it should have four.

| the whole day | 2.0.0 | 3.0.0 |
| --- | --- | --- |
| calm (b076bcb1): median wait, ms | 69; 66; 84 | 73; 77; 65 |
| rush wait, ms | 502; 845; 1,530 | 1,052; 1,205; 1,241 |
| missed bids, all sent in the last half second | 0; 669; 2,316 | 0; 608; 256 |
| results, s | 17.8; 16.7; 21.6 | 18.6; 18.6; 15.8 |
| CPU per bid, µs | 2,587; 2,523; 2,611 | 2,601; 2,623; 2,525 |
| 7 are killed 3 s before the close (c79ac3a2): median wait, ms | 58; 61; 67 | 60; 66; 105 |
| rush wait, ms | 278; 518; 350 | 440; 830; 688 |
| missed bids | 0; 0; 0 | 0; 0; 0 |
| results, s | 19.3; 15.0; 16.1 | 15.6; 17.0; 19.7 |
| CPU per bid, µs | 2,537; 2,461; 2,520 | 2,490; 2,543; 2,702 |

Every promise held on all 18 days. By the medians, a bid costs 1 to 2% more processor time, **the rush wait is about 0.35 s longer**, and results come 0.5 to 0.9 s later.
The traders' interfaces have not been timed with 3.0.0.

Two earlier commits, from before the fixes for [an overload](bugs/slow-lanes-stay-open-in-an-overload.md) and for [the client's window](bugs/leftover-entry-holds-the-window.md), did far worse when the machine lost its cores.
With 7 killed and a host that took 2,122 s of processor time away, e3be2138 missed 855,119 bids and took 56 s for results. After 20 s at a tenth of the speed, 3523ef95 took 34 s where 2.0.0 took 14.5. Neither case has been run again.

| fix | cost |
| --- | --- |
| withdrawals always have room | a bid with a small deposit takes twice its room, and such traders share 150,000 bids beyond their own parts, where they shared 300,000 |
| the limit fits the heap | each lot counts as an entry, and a refill beside an open auction goes one owner at a time |
| refusals are true | a late bid is refused only after the cut, and a refusal for funds waits for a quorum |
| a receipt is found as soon as it is given | a question about a slot with no receipt waits for a quorum, up to 3 s |
| a backlog drains | a client has at most 2,048 entries for each validator on their way in bursts, and a slow lane about one batch |
| idle connections fit the heap | a full shard keeps about 12,000 connections |
| orders act once | one more round trip, to 2q-n validators |
| the desk shows other machines' changes | an open page puts a signed question to the validators every 2 s, which takes them about 2.5 ms in all |
| `genesis` loses nothing | a further shard's first start needs all its processes |

## The standard day on separate machines

21 virtual machines with 4 AMD EPYC cores (AVX-512) each, and 14 such load machines, 20 ms apart. Each of the 40,000 accounts
has a client of its own. Traffic went through tunnels, which with the kernel took 0.7 of a core on each validator at the peak. In most runs a few
machines lost half a core or more to other tenants. A process could open 20,000 files.

Each figure is one run of [`gavel rehearse` in parts](../docs/rehearsal.md#on-separate-machines), on new data, with every answer
checked. The releases took turns on the same groups of machines. 2.0.0 was at a722e7bd or within a few small fixes of it, unless a row names another
commit. CPU per bid leaves out [the warm-up](../docs/administrator.md#the-warm-up).

| calm day | 1.2.0 | 2.0.0 | target |
| --- | --- | --- | --- |
| median wait, ms | 160; 163; 159 | 89; 89; 84 | 90 |
| rush wait, ms | 567; 594; 790 | 376; 380; 280 | 160 |
| missed bids | 0; 0; 0 | 0; 0; 0 | 0 |
| the last second's wait at 99.9%, ms | 318; 548; 319 | 284; 285; 219 | 250 |
| last safe moment, ms before the close | 140; 210; 150 | 140; 140; 120 | 100 |
| results, s | 4.5; 4.6; 4.4 | 1.8; 2.2; 1.7 | 1.6 |
| CPU per bid, µs | 1,870; 1,934; 1,833 | 1,850; 1,834; 1,755 | 1,100 |
| a validator's peak memory, GB | 2.3; 2.6; 2.3 | 3.2; 3.2; 3.3 | 4 |

The median wait, the missed bids and the memory meet their targets. **The rush wait, the last safe moment, the time to results and CPU per bid miss
theirs**, and the last second's wait does in two runs of three. Against 1.2.0, results come 2.4 times as soon and the rush wait is 1.6 times as short, for about the same CPU.

![The wait for a receipt in each of the last 90 seconds](rush.svg)

### Where the time goes

| | floor | measured | the difference |
| --- | --- | --- | --- |
| a receipt, mid-day | 62 ms: the client's round trip, and 3.5 ticks of one delay and one sync | 81 to 88 ms | a tick takes 17 ms, with its stragglers and cold caches |
| a receipt, in the last second | the same | 128 to 136 ms | the machines are 80% busy, a tick takes 23 ms or more, and more batches miss one |
| the worst second | the same | 280 to 380 ms | one account's burst of 3,000 bids, or a machine that its neighbours stall |
| from the close to the unlock | about 0.25 s, for the cut and two blocks of the log | 0.7 to 1.2 s | share work that gave way to receipts in the last 5 s, and hashing the rows |
| from the unlock to the result | 0.4 s, for 22 µs a bid on 84 cores | 0.9 s | the machines' cores are shared, and the work does not divide evenly |
| CPU for shares, the opening and the tally | about 250 µs a bid, at the arithmetic's best | 580 to 610 µs | shared cores, and checking signatures and filing rows on the same threads |
| all other CPU | | about 1,230 µs | 750 for ticks, which cost about 7 ms each whatever they carry; 230 for clients' requests and handshakes |

The journal has what each change gained, for [ticks](shorter-ticks.md), [clients' requests](frames.md) and [the opening](spare-time.md).

### Faults

No run lost, altered or misranked an acknowledged bid. Waits are in ms, for bids due at least 1 s and at least 400 ms before the close, and one
figure stands for both where they are equal. Q is a quarter of the day, with the same peak.

| case | rush wait to 1 s, and to 400 ms | missed to 1 s, and to 400 ms | results, s | targets |
| --- | --- | --- | --- | --- |
| 7 vanish 3 s before the close | 468 and 538; 401; 462 | 0; 0; 0 | 5.8; 3.8; 4.6 | 350 ms, 3 s |
| 7 are killed then (Q) | 418 | 0 | 2.0 | 350 ms |
| 7 are paused then (Q) | 423 | 0 | 2.3 | 350 ms |
| the log's leader goes silent then (Q) | 328 | 0 | 1.1 | 220 ms |
| 3 run a tenth of the time | 537 | 0 | 2.5 | 300 ms, 2.2 s |
| 6 liars, each with another lie | 320 | 0 | 2.6 | 400 ms, 8 s |
| 6 sit on bids and send every notice (Q, at f809377e) | 434 and 467 | 0 and 1 | 1.5 | 400 ms |
| 3 wrong blinds, and NATs forget every connection 3 s before the close | 379 and 408 | 0 | 2.6 | 250 ms, 2 s |
| 1% of packets are lost each way (Q) | 407 | 0 | 1.3 | 300 ms |
| 7 are killed 30 s before the close and start again, cold (45 s of the day, at f809377e) | 728 | 0 | 1.9 | 250 ms |
| exactly 14 are up, one back from missing the rush, with no quorum in the last seconds (at about 88f169f6) | 19,907 | 1,846 and 32,368 | 16.2 | 7 s |

While a quorum was up, no bid due 1 s before the close was missed. Only the liars' row meets its targets, and those liars act alone.
The 8 s is for 6 who work together and take turns, which is not measured on a cluster. With 7 gone, every tick waits for the slowest of the other 14, and
they do no share work until the close.

### Abuse

No validator passed 3.5 GB. A bid that was sent while the links hung waited up to 7 s, because clients ask seldom after an outage.

| case | rush wait to 1 s, and to 400 ms | missed to 1 s, and to 400 ms | results, s | targets |
| --- | --- | --- | --- | --- |
| 6 accounts with no funds send 200,000 entries each to every validator, and 6 liars fill their lanes | 590 and 637 | 4 and 19 | 11.7 | none missed to 1 s, 15 s |
| strangers hold 11,000 connections to each validator and dial again when closed, 200 read shares, and 20,000 forgeries a second arrive | 855 and 1,179 | 0 and 881 | 5.7 | the same |
| the links between 10 validators and the other 11 hang for 2 s, 10 s before the close (at about c7da4562) | 7,291 | 0 | 3.8 | the same |

The first row misses its target by 4 bids. A client whose connections all lead to full validators takes up to a few seconds to find another, which is the likely cause.

### Other loads

| case | measured | target |
| --- | --- | --- |
| one account sends 20,000 bids at once (Q, at f809377e) | its longest wait 396 ms, and the others' rush wait 287 | 300 ms, and 160 |
| then 5,000 more, 250 ms before the close | all counted, over connections that the first burst had opened | all count |
| 150,000 bids a second for 10 s, on shared connections | rush wait 786 ms, none missed, results in 13.2 s, and 942 µs of CPU a bid | 250 ms |
| a bid a second for a minute | a median of 70 ms, on 6.7% of a core | 90 ms, on 5% |

[Sizing](../docs/sizing.md) has several shards of one-core machines. Uneven distances between validators, a steeper end, the loss of power on real machines and
the whole day on one machine were not measured with 2.0.0. [The journal](figures-before-ticks.md) has earlier figures.

## The traders' interfaces

These figures are from before 4.0.0, whose trader is new and reads the account's entries around each call. [The journal](trader-on-lines.md) has what that costs.

`npm run measure-traders -- 21` in `web/`, on one quiet machine with 32 cores that also ran all 21 validators. Each release
had three runs, not in turn, and every receipt was checked. Figures are the median in ms, with the worst run in brackets. A program makes three calls,
and the table has its first and its third.

| through | 1.2.0 | 2.0.0 | target |
| --- | --- | --- | --- |
| `Trader`, re-price 2,000 in one call: first, third | none | 457 (465), 287 (377) | 500 |
| `Trader`, re-price 2,000 from as many threads: first, third | 24,712 (25,041) | 620 and 665, 419 and 446 | 500 |
| `Trader`, 5,000 new: first, third | 1,392 (1,501), 554 (562) | 1,359 (1,366), 497 (550) | 500 |
| `Bidding`, 5,000 already sealed: first, third | 628 (745), 177 (211) | 536 (562), 183 (276) | |
| `Trader`, 10 new: first, third | 523 (564), 243 (247) | 541 (564), 79 (101) | |
| command line, re-price 1 of 20,000 | 1,560 (1,627) | 1,616 (1,781) | |
| command line, 10,000 new | 3,767 (3,942) | 2,932 (2,991) | |
| command line, re-price 10,000 | none | 3,102 (3,150) | 2,000 |
| command line, withdraw 10,000 | none | 2,895 (3,062) | 2,000 |
| desk, re-price 10,000, with the preview | none | 1,540 (1,547) | 2,000 |
| desk, withdraw 10,000, with the preview | none | 1,270 (16,246) | 2,000 |
| TypeScript, seal and place 500 | 19,351 (19,575) | 1,698 and 1,897 | 2,000 |

A program's first call with new bids or from many threads misses its target, and so does the command line. In one run of 2.0.0 the desk's
withdrawals stalled until the close. A count of the rooms shows that they had used up the account's room, of which 3.0.0 keeps a part for changes. So two rows have only two runs. In those two, every bid was also checked against the result.

## Shards of one-core machines

These runs were of 2.0.0, with 21 validators on at most 8 shards and 176 machines. Each row is one run, with every answer checked and every promise held. Bold figures miss their targets.
The first row is about what each of 40 shards would carry of the standard day.

| bids | in the last second | shards | median wait | rush wait | missed | results | targets |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 37,500, in 40 s | 3,300 | 1 | 119 ms | 325 ms | 0 | 1.5 s | |
| 375,000 | 13,000 | 1 | 135 ms | 539 ms | 0 | 5.5 s | |
| 1,500,000 | 53,000 | 4 | 141 ms | **522 ms** | 0 | **6.4 s** | 250 ms, 0, 3.5 s |
| 1,500,000 | 53,000 | 8 | 134 ms | 465 ms | 0 | 4.9 s | |

The machines were virtual, with one AMD EPYC core (family 26, AVX-512) and 4 GB, and a 20 ms round trip between any two. Validators ran with
`-Xmx2300m`, and accounts shared connections. In the rush the kernel and the tunnels between the machines took about a third of each core. The
rows for one shard are from slightly earlier code than the rest. On 8 shards, the quickest had combined its cut after 1.5 s and the slowest, which was the first, after 3.2.
