# Scaling out: what broke first

## On one-core machines

All of these are single runs on one-core, 4 GB machines with a 20 ms round trip. This entry is about 1.1.0 and 1.2.0, and
[the tree of shards](shard-tree.md) says what 2.0.0 did about it. No answer was wrong at any size. What broke was time, and once, on 481 machines, the promise of results in 30 s.

| size | what broke first | how it showed | change | after |
| --- | --- | --- | --- | --- |
| 1 shard | One chunk waited out a whole patience, which had grown to its cap of 5 s | In three runs of five, one of them on 4 shards, the unlock came 5.2 to 5.5 s after the close, even with 225,000 bids, and every process was nearly idle for the last second or two | f5711f5 and 083f522: an old chunk waits only briefly for a peer's copy, and patience no longer grows from the cut | unlock at 2.4 to 3.9 s |
| 1 shard | The 30 ms beat near the close | the table below | 03b7350: 60 ms on one core | the last second's wait 734 to 318 ms |
| 4 shards | The load hosts. A burst of 3,000 left one up to 680 ms late, and that counted as the cluster's wait | generator lateness of 360 to 570 ms at 99.9%, and ZGC at work in the worst second | a fixed, touched heap and the serial collector on one-core load hosts, in the same step as 3e69020 | lateness 29 to 40 ms; the standard day's rush wait 1,244 to 795 ms |
| 8 shards | Results wait for the slowest of eight | the shards held their cuts after 2.6 s at the median and 3.4 s at the latest; one has the busiest account | none | |
| 8 shards | The close entry comes later | 0.19, 0.33, 0.33 and 0.7 s at 1, 2, 4 and 8 shards. The first shard checks and passes on every cut while it is behind with its own bids | none | |
| 8 shards, a tenth killed | The first shard, which lost 4 of 21 with the leader | it held its cut after 8.2 s, and the others after 3.1 to 5.8. In the first second its share work got about a tenth of the core | none | results in 11.9 s, against 7.5 calm |
| 8 shards, 600,000 bids each | One shard on slower machines | it held its cut after 12.8 s, and the others after 3.3 to 7.4 | none | results in 16.4 s, where one shard alone took 8.5 |
| 19 shards, 790,000 bids each, 481 machines | The same, and worse. See below | shards held their cuts after 6.4 to 28.2 s, and results came after 33.8 | [slow machines](slow-machines.md) | 14.2 s with the same load on each of 4 shards |
| 22 shards, 527 machines | The close entry, and with it the last batches' receipts. See below | 1.3 to 1.6 s after the close, even on the standard day | none | rush wait 1,755 ms on the tenfold day |
| 22 shards, the tenfold day | The first shard, which has a full part of the bids and the log as well | it had its amounts 1.1 s after the median shard, and 1.7 s with a tenth killed | none | results in 13.6 and 17.0 s |
| 32 shards of 3 validators, 400,000 accounts, 20,000 lots, 500,000 bids in 40 s | The settlement's fan-out | the first shard sent up to 650 Mbit/s, and the others had the settlement 1 s after it. Gathering 31 tallies took 0.9 s | none: results came after 3.1 s, before the settlement | |

The run of 32 shards stood in for the ledger and the fan-in of a tenfold day. Its rush wait, 2.2 s, was its first second, on load hosts
that had not yet compiled their code. With 3 validators its cuts were small, so it says nothing about theirs.

### The tenfold day on 481 machines

A thousand machines were not to be had: about a quarter of those asked for never started, and several requests got none. The 481 came
late enough for one run. It gave each shard more than twice what it should carry, and I ran it calm rather than with machines killed.

The parts that I had feared held. Enrolling 400,000 accounts took 100 s from the start, the median wait was 185 ms as on one shard, every second but
the last stayed under 900 ms, the close entry came after 1.5 s, and the result 0.6 s after the first shard had its amounts.

The time went between the close entry and the unlock. The shards' disks differed by at most 16%, and their times by a factor of 4. Those whose
hypervisor took 6 to 9% of a core held their cuts after 6 to 9 s, and those that lost 13 or 14% after 16 to 28 s. Share work gets only what
the rounds leave, so a slightly slower machine falls much further behind. That was only part of it: see
[slow machines](slow-machines.md). The rush wait was 39,977 ms, because of [the last receipts](last-receipts.md), and 2,680 bids were missed.

The checker also refused 19 stamps as more than 100 ms outside their waits. The slack was left as it was. The machines' clocks had
drifted, and a load host could also [misread its own](promise-check.md).

### The tenfold day on 527 machines

This time every machine started. What I could pay for set the size: three days on 527, or less than one on 1,000. The clocks were set
before each day, and every check held. Milliseconds after the close, at the median process of the first shard and of the others:

| step | standard day | tenfold | tenfold, 53 machines killed |
| --- | --- | --- | --- |
| close entry | 1,286 and 1,402 | 1,560 and 1,644 | 1,837 and 2,168 |
| the cut is held | 3,349 and 2,486 | 8,032 and 6,347 | 10,246 and 7,468 |
| unlock | 3,397 | 8,077 | 10,512 |
| amounts | 5,449 and 4,389 | 12,379 and 11,247 | 15,783 and 14,052 |
| result | 5,579 | 13,180 | 16,462 |

On the calm tenfold day the 22 shards held their cuts after 5.6 to 8.0 s, where 19 had taken 6.4 to 28.2.

The standard day gives each of 22 shards only 68,000 bids, and is still slower than on 8. In the first 2 s of the tenfold day a process of
the first shard sent 15 MB a second, against 4 in the others, and its opening got a third of the processor time that theirs did.
So the cost that I left alone by arithmetic, below, has shown. The next things to build are to let a few processes feed each shard, and to give
the first shard fewer accounts or none. Neither is built, because no machines were left to measure them on.

### The beat

A quarter day on one shard. The first two rows are at d8e1a40, before the fix to the unlock, and the rest at f5711f5.

| beat in ms: early, last 10 s, last 1.5 s | median wait | rush wait | last second | missed | results |
| --- | --- | --- | --- | --- | --- |
| 60, 30, 30, as on larger machines | 179 ms | 734 ms | 734 ms | 14 | 7.9 s |
| 120, 60, 60 | 242 ms | 723 ms | 345 ms | 0 | 7.0 s |
| 120, 120, 60 | 246 ms | 625 ms | 553 ms | 0 | 6.2 s |
| 60, 120, 60 | 189 ms | 644 ms | 460 ms | 21 | 5.5 s |
| 60, 60, 60, chosen | 184 ms | 554 ms | 318 ms | 0 | 6.2 s |

The third setting also gave 701 ms and 5.2 s in another run, so the results differ by no more than two runs of one setting do.
A slower beat leaves more of the core for shares, but adds 60 ms to every wait. The flat beat had the best waits and is one
condition in the code. Its 318 ms was luck: most later runs gave 335 to 795 ms for that second.
The chosen setting landed in 03b7350, and the middle three were never committed.

### Where one core goes

In the last 3 s of the standard day on 4 shards, in percent of the core: the kernel and the tunnels 37, the hypervisor 15, share
work 17, the core thread 12, and 4 or less each for peers, HTTP, entry checks and the store. The first of these is nearly
as large at 2,500 bids a second as at 13,000, so it follows packets and not bytes. Share work gets what is left and falls
behind, and its backlog is the 4 s to the unlock. Taking the blinds off is 2 s more.

So small shards are a costly way to scale. The standard day takes 3,300 µs of CPU for each bid on 4 one-core shards, twice
what it takes on one shard of four cores. On a network that costs the guest less, one core should do better. That was not measured.

### Wrong guesses

- That the compiler would be the trouble on one core. The warm-up takes 45 to 80 s there and is sometimes cut short, but the
  compiler then takes 2 to 3% in the rush, and about 10% just after the close.
- That a first shard which never left recovery was a bug. My script had deleted the data folders that the ceremony made, so
  each of the 21 rightly took its own for a lost disk.
- That 300,000 bids was near what a core can acknowledge. Twice that has nearly the same waits. The limit is the time to results.

### Seen and left

- During the warm-up a few one-core processes warn that their clock is about 110 ms ahead, and withdraw it. The likely cause is that
  they read heartbeats late. After 100 minutes two machines' warnings kept coming back, one ahead and one behind, and those look like real drift.
- Reading the balances of a shard of 12,500 accounts takes a load host about 6 s with the core nearly idle.
- One run of 240,000 bids at 02e4025 had a rush wait of 5.5 s, because 19 bids of its last second got their receipts only with the
  result. Most runs have 0 to 18 such bids, and the two overloaded ones had 211 and 7,459. The causes are in [the last receipts](last-receipts.md).
- The first series, at 02e4025 with the late load hosts, gave rush waits of 5,530, 643, 960 and 1,185 ms, 30, 1, 350 and 4
  missed bids, and results in 4.3, 4.4, 5.2 and 6.4 s. The standard day on 4 shards gave 1,514 ms, 0 missed and 8.4 s at d153fa1, and
  1,244 ms, 210 missed and 7.0 s with the flat beat, and 795 ms, 0 missed and 6.8 s at 8cc2a18.
- 4,800,000 bids on 8 shards at 8cc2a18 gave 19,743 ms, 900 missed and 16.4 s.
- One process of 462 logged a stack trace from Vert.x as it started: a connection came between the binding of its port and the
  arrival of its first event loop. That connection is lost, and its client dials again.

## On one machine

The machine was shared, with a load average of 75 to 140, so the times say little.

| size | how | what broke |
| --- | --- | --- |
| 30 days, 1 shard | `gavel rehearse years` | Known beforehand: new disks lost what an audit needs ([refill](refill.md)). The run found nothing more |
| 1 shard handed over to 2 | the same run: equal balances, equal results, rows and opened shares for the same bids, then a day with another validator's process dead in each shard | nothing |
| 3 of 4 in 3 shards | `kill_successors`, `split_close` and `kill_all_after`, 7,500 bids each | nothing. `split_close` missed 797 bids, in a day with no quorum for its last 2 s |
| 2 of 3 in 4 shards, 400,000 accounts, 20,000 lots | 40,000 bids, so two on each lot | nothing. 1.4 GB a process at most |
| 40 shards of 3 to 9 validators | 9 simulated days, 202 faults, before the fixes below | nothing, but these days are too small for message sizes to matter |

A wrong guess: the first thirty days showed 55, 58 and 63 MB of live heap, and I took it for a leak. Class histograms
showed one `AuctionRun` and eight cached results on days 10 and 20 alike. The growth was in `double[]`, the worker
threads' scratch arrays. With fewer threads the heap was 24 MB on all three days.

## At 40 shards of 21, by arithmetic

This was written before the runs above. It comes from reading the code with the sizes in hand: a cut with its reports is about
46 kB, a tally of 20,000 lots 1.8 MB, and a settlement 2.6 MB.

**Cuts, fixed in 0d64cb4.** Each of 840 processes makes its own cut, and each process of the first shard passed its 39 on to the
leader: 36 MB, on the connection that carries votes. If they were not logged in 300 ms, each sent all 39 to all 20
others, and again later. So slowness made twenty times the work. Settlements did the same at 52 MB a process. Now both are
offered by their subject and fetched by whoever lacks one, at the price of a round trip when the leader does. The leader's
patience also counted only the largest waiting command, and now counts the block that they make together.

**Tallies, fixed in 0d64cb4.** A process of the first shard takes in 70 MB of tallies, and asked someone else for any that it did
not hold within a second. On one core a tally can wait that long behind the process's own work, already received, and each
repeat adds to the queue. Now it does not ask again for one that awaits checking, nor while others are still arriving.

**Left as it is.**

- A process of the first shard sends every block to 39 others: 72 MB for the cuts, which is 0.6 s at 1 Gbit/s on the way
  to the results, and 100 MB for the settlement after them. If this shows, let a few processes feed each shard, which
  already passes blocks on within itself.
- The 39 decoded tallies take about 200 MB until the auction leaves memory.
- Every process holds all accounts, and writes a snapshot of about 30 MB after each settlement. Archiving does not move
  those, and it is the one cost in a shard, besides the log and one page for each lot, that does not fall with more shards.

**Fine.** The largest message is a listing of about 4 MB, against a limit of 32. The 840 blinds are 21 subjects, and
only one of each goes past its own validator's first process. A process of the first shard has links to 20 + 39 others,
and any other to 21, plus those of the first shard that it tries when a command is slow.

## The final figures of 1.1.0 and 1.2.0

Each row is one run of [`gavel rehearse` in parts](../docs/rehearsal.md#on-separate-machines), with every answer checked, and every promise
held in each. Validators and load hosts were virtual machines with one AMD EPYC core (family 26, AVX-512) and 4 GB, and a 20 ms round trip
between any two. Validators ran with `-Xmx2300m`, and accounts shared connections. In the rush the kernel and the tunnels between the
machines took about a third of each core, and the hypervisor a further 0 to 20%, differently on each machine. 8cc2a18 is just
before release 1.1.0, and the other two commits just before 1.2.0.

### Doubling the shards

One shard's limit is taken as the day whose results come in about 5 s. That is 300,000 bids: 512 ms of rush wait,
58 missed and 5.4 s. It does not collapse past that: 600,000 gave 679 ms, 0 missed and 8.5 s. Here each shard has 80% of the limit.
All of these ran at 8cc2a18.

| shards | validator + load machines | bids | median wait | rush wait | missed | results |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 21 + 5 | 240,000 | 179 ms | 581 ms | 0 | 4.4 s |
| 2 | 42 + 10 | 480,000 | 175 ms | 564 ms | 0 | 4.9 s |
| 4 | 84 + 20 | 960,000 | 178 ms | 675 ms | 19 | 4.7 s |
| 8 | 168 + 23 | 1,920,000 | 178 ms | 637 ms | 0 | 6.0 s |

Each doubling carried twice the bids at the same median wait, and a rush wait within 20% of the one before. The target is
1.8 times. Results wait for the slowest shard, and at 8 shards the busiest account alone adds 30% to its shard's day.

### Larger days

| shards | validator + load machines | day | commit | median wait | rush wait | missed | results | targets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 84 + 14 | the standard day | 8bf1e20 | 171 ms | **531 ms** | **140** | **7.1 s** | 500 ms, 0, 5 s |
| 4 | 84 + 14 | 2.1 times that | 8bf1e20 | 194 ms | 659 ms | 233 | 14.2 s | |
| 8 | 168 + 23 | the standard day | 8cc2a18 | 176 ms | 680 ms | 98 | 5.0 s | |
| 8 | 168 + 23 | twice that | 8cc2a18 | 183 ms | 623 ms | 75 | 7.5 s | |
| 8 | 168 + 23 | twice, with a tenth of the machines killed | 8cc2a18 | 183 ms | 1,338 ms | 0 | 11.9 s | |
| 22 | 462 + 30 | the standard day | cdff8ab | 137 ms | 408 ms | 0 | 5.6 s | 600 ms, 0, 10 s |
| 22 | 462 + 64 | ten times that | cdff8ab | 176 ms | **1,755 ms** | **628** | **13.6 s** | the same |
| 22 | 462 + 64 | ten times, with a tenth of the machines killed | cdff8ab | 175 ms | **1,254 ms** | **6** | **17.0 s** | the same |

Bold figures miss their targets. The kills come 1 s before the close and include the log's leader, and with faults only bids due
by then count as missed. The tenfold day has 15 million bids, 400,000 accounts and 20,000 lots, and both runs replayed the same rows.

The targets of the last three rows are for 1,000 machines, which have not been tried. The largest cluster had 527, so each shard
carried nearly twice the bids that it would among 40. The twofold day on 8 shards has that lighter load for each shard.

On the calm tenfold day each of the last 90 seconds but the very last stayed under 660 ms. A lane's last batch gets its receipts from the cut, and
with 22 shards the cuts take about 1.5 s to be logged. On one core, a bid sent up to 400 ms before the close can be missed on a calm day.

### What a day needed

Memory, disk and traffic are the most that any machine used.

| bids | in the last second | shards | cores | memory | disk for the day | busiest second, sent | results |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 240,000 | 8,500 | 1 | 1 | 2.2 GB | 200 MB | 70 Mbit/s | 4.4 s |
| 600,000 | 21,000 | 1 | 1 | 2.2 GB | 380 MB | 150 Mbit/s | 8.5 s |
| 960,000 | 34,000 | 4 | 1 | 2.3 GB | 220 MB | 90 Mbit/s | 4.7 s |
| 1,500,000 | 53,000 | 4 | 1 | 2.2 GB | 280 MB | 80 Mbit/s | 7.1 s |
| 1,500,000 | 53,000 | 1 | 4 | 2.5 GB | 790 MB | 280 Mbit/s | about 3 s |
| 1,500,000 | 53,000 | 8 | 1 | 2.3 GB | 220 MB | 110 Mbit/s | 5.0 s |
| 3,000,000 | 106,000 | 8 | 1 | 2.4 GB | 310 MB | 100 Mbit/s | 7.5 s |
| 3,160,000 | 112,000 | 4 | 1 | 2.3 GB | 480 MB | 110 Mbit/s | 14.2 s |
| 15,000,000 | 530,000 | 22 | 1 | 2.5 GB | 520 MB | 240 Mbit/s | 13.6 s |

## Doubling the shards on one machine

`benchmarks/scale-out.sh` gives each shard 3 validators and 40,000 bids in 20 s, with a core for each process. These are three runs on one machine with 32 AMD EPYC cores,
where the three smaller sizes ran side by side. No bid was missed. Twice the shards carry twice the bids at the same median wait, but the rush wait on 8 is over a quarter longer than on 1.

| shards | median wait, ms | rush wait, ms | results, ms |
| --- | --- | --- | --- |
| 1 | 43; 44; 40 | 250; 242; 265 | 748; 793; 773 |
| 2 | 47; 43; 40 | 243; 276; 223 | 665; 825; 704 |
| 4 | 46; 45; 41 | 349; 256; 296 | 890; 957; 632 |
| 8 | 43; 49; 40 | 379; 320; 305 | 890; 970; 779 |

![Time to results by the bids in a shard, and the first shard's traffic by the number of shards](scaling.svg)
