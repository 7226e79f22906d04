# Preparing a day on 1,000 machines

## The question

Does the tenfold day (15 million bids, 400,000 accounts, 20,000 lots) on 1,000 one-core machines miss no bid, with a rush wait of 400 ms and results
in 4 s? With a tenth of the validators' machines gone 1 s before the close, does it keep to 600 ms and 8 s?

Two shards can show what one shard needs for a fortieth of that day. Three things need all the machines:

- **The slowest shard.** Results wait for the slowest of 40, each as quick as its fourteenth machine.
- **The fan-in.** The first shard logs 41 cuts and 41 holds, and tallies of 2 MB cross two hops, on cores that also carry the network.
- **Losses everywhere at once.** 86 machines are two in the average shard and five or six in the worst, with the log's leader among them.

## The plan

| shards, with accounts | validators | load hosts | for each shard | a host's bids in the last second | a shard's |
| --- | --- | --- | --- | --- | --- |
| 43, 42 | 903 | 96 | 2 or 3 | 6,300 | 12,600 |
| **41, 40** | **861** | **138** | 3 or 4 | 4,400 | 13,300 |
| 40, 39 | 840 | 159 | 4 | 3,400 | 13,600 |

One more machine is the exchange. A load host takes about a quarter of a core here at 2,600 bids a second, and rented cores are half as quick. So two
hosts for a shard would be full, and their queues would count as the cluster's waits. The third costs each shard 5% more bids.

The machines are paid for 27 minutes. These times are estimates, from twice what the steps took on one machine.

| minute | what ends |
| --- | --- |
| 11 | the machines' start |
| 13.5 | the copying of the plan, which is 37 MB |
| 16 | the enrolment, beside the warm-up |
| 18.7 | sealing, and the calm day |
| 19.4 | its checks |
| 22.8 | the second listing, sealing, and the day with losses |
| 25.3 | its checks, and the gathering of the reports |

## What would have gone wrong

I read the whole path with these sizes in hand, and ran it with all the accounts and lots on a few processes that had a core each.

| fault | how I knew | change |
| --- | --- | --- |
| A second day needed a new cluster, which with 50 s to prepare each plan passed the 27 minutes | enrolment and warm-up took 55 s here | `prepare --days`, and `rehearse move`, which takes 2 s |
| One validator's machine that never started held the day up for good. One lost report, or one slow answer about the leader, lost all figures | reading | the day goes on with quorums, and the merge fails it but gives its figures |
| Every one-core load host stopped for a full collection 18 s before the close. It was meant for ZGC | the same collection took 286 ms here | it runs only under ZGC |
| Each load host asked all 41 shards in turn about its refused bids | reading: 280 handshakes a host | it asks its own |
| A quarter of the load hosts straddled two shards, and read both revealed sets | arithmetic | hosts are dealt to shards |
| Reading a shard's balances took 200 pages of 50, each after a round of the first shard | see below | a page has 2,000 of the shard's own |
| 138 hosts fetched the whole result at once, seven from each core | arithmetic | one host times it at each validator. This makes the figure smaller than the old method would, and a crowd is `rehearse readers`' question |
| Two days' reports came to 500 kB a load host, and 450 can be gathered | waits were 218 kB of a report | each second's waits are kept once |

With those changes, one shard of 3 validators carried 439,000 bids from two load hosts, with all the accounts and lots. Each process had a core, on a shared machine with no network delay.
The rush wait was 180 ms and results came after 1.6 s. With the leader silent they were 213 ms and 2.2 s. None was missed, and checking took 20 s.

## Forty shards on one machine

`benchmarks/many-shards.sh` ran 120 cold processes on 32 cores, six times. **No run gave a verdict**, because my limit of 190 s ended each while the load hosts were still reading.
That led me to the pages of balances, but the script has not been run again to confirm the cause. Four runs left logs that show a settlement. In two the result came after 11.3 and 11.5 s, on
a quarter of a core each. In the other two, the logs that I kept were those of silenced processes, which had it 3 to 6 s after their return.

Two days of 750 bids then ran on 20 shards of 3, with 60 processes on five cores, and six killed 1 s before the close. The first failed: the starved log changed its leader
just as the hosts looked, so the checker expected a result from a validator that had been killed. Its export passed the audit. The second named its victims by number, and kept every promise.
I left the look-up where it is. Choosing before the listing would always agree, but would miss a leader that the listing deposes.

The simulator ran 9 days on 40 shards and 9 on 42, one of them with 21 validators, through 370 faults. Every invariant held.

## The first shard without accounts

With 20,000 lots and 50,000 bids in each of two shards, the first had its amounts 0.3 to 0.4 s after the second. Its profile had 0.4 s more of unblinding, as it opens the reserves.
It also runs the log and serves the result. So a new roster of 20 shards or more gives it no accounts, which adds at most a nineteenth to the others' bids.
The roster says so in a field that older ones lack, and they keep their fingerprints and their rule. The gain is not measured: the two runs above, one with each rule, shared their cores.

## What still grows with the shards

`ShardCosts 21 14 SHARDS 200 3400 600` makes a tally occupy its sender and receiver as long as one of 20,000 lots would at 34 ns a byte. All shards finish together, which is the worst case.

| shards | from the first shard's amounts to the result |
| --- | --- |
| 1 | 13 ms |
| 2 | 157 ms |
| 8 | 428 ms |
| 41 | 734 ms |

That is six tallies at each of two hops. Sending only the amounts up, and then only the winning bids, would cut the bytes to about a third, but it needs a second
certified pass down and up. It is not built. Neither is a cheaper round for a lightly loaded shard: ticks stop when it is idle, but under any steady load they run at the network's pace.
The first shard also sends the result to six shards while its readers wait for it. Letting readers go first is ec9b033d. It is left out, because over loopback readers
already had it within 140 ms, so I could show no gain. Try it if real readers come much later than the first shard's `result` step.
Every process also still holds all accounts, and hashes a page for every lot.

## Only 500 machines were to be had

The request for 1,000 was refused: no cluster of more than 500 was available. So the run has 500 one-core machines: 20 shards, of which 19 hold accounts,
79 load hosts and the exchange. That splits the question in two.

- What does the tenfold day do on half the machines? It compares with 1.2.0's day on 527.
- Does the fivefold day, which gives each machine the load planned above, meet the targets? It shows the slowest of 19 shards and their fan-in, but not 40.

Each runs calm, and then with 42 validators' processes killed. The victims are named by number, so that the hosts cannot disagree about them.

## What 500 machines did

Each day ran once, at aa9cca7f, with a 20 ms round trip. The log's leader was not necessarily a victim. **None of the 420 validators' machines reported AVX-512**, which the plan's two-shard run had.

| | tenfold, calm | tenfold, kills | fivefold, calm | fivefold, kills |
| --- | --- | --- | --- | --- |
| rush wait, ms (targets 400 and 600) | 4,123 | 3,994 | 1,539 | 1,227 |
| missed (target 0) | 151,457 | 14,955 | 5,446 | 0 |
| missed, of those due 400 ms or more before the close | 89,437 | 141,665 | 668 | 2,652 |
| results, s (targets 4 and 8) | 19.5 | 20.1 | 10.1 | 9.2 |
| CPU per bid, µs | 1,880 | 1,632 | 2,915 | 2,451 |
| bids passed over, which breaks `progress` | 41 | 57 | 0 | 0 |

Every other promise held. On 527 machines, 1.2.0's tenfold days had 1,755 ms, 628 missed and 13.6 s, and with kills 1,254 ms, 6 and 17.0 s.
Here a shard had 16% more bids, on other machines. So these runs neither show a regression nor rule one out.

**The broken promise.** On each day the bids passed over came from one load host of shard 5, and were sent in one millisecond, 2.5 and 2.2 s before the close, as far as the reports' examples show.
That shard was among the two slowest. In the last 6 s the median core had no idle time: 60% went to the process, 25% to the kernel, and 13% was stolen by the host.
This fits the [known issue of overload](oldest-first.md), in which a bid has no place until it is read. No record of single requests was kept, so that is not proven.

**Where the time went**, in seconds after the close, at each shard's median process:

| step | tenfold, calm | tenfold, kills | fivefold, calm | fivefold, kills |
| --- | --- | --- | --- | --- |
| close entry | 0.7 | 0.8 | 0.8 | 0.6 |
| `rows`, median shard | 7.4 | 6.0 | 4.2 | 2.7 |
| cut held, median shard | 10.3 | 11.4 | 4.9 | 5.2 |
| cut held, slowest shard | 13.9 | 15.9 | 6.4 | 6.3 |
| amounts, median shard | 17.0 | 18.1 | 8.5 | 7.7 |
| amounts, slowest shard | 17.7 | 18.4 | 9.1 | 8.3 |
| result, first shard | 19.1 | 19.6 | 9.9 | 8.9 |

The unlock waits for the slowest cut, which cost 3.6 and 4.5 s on the tenfold days, and 1.5 and 1.1 on the fivefold. From the slowest amounts to the result, the tallies and their fan-in took
1.4 and 1.2 s, and 0.7 on the fivefold days. The largest cost is the median shard's own work, which alone passes the target of 4 s.

**The first days** seem to miss more, but a day with kills counts only bids due 1 s before the close. By the same cutoff the first days missed fewer. They did use 15 and 19% more CPU per bid, and reached `rows` about 1.5 s later.
I had listed them before every warm-up had ended, and suspected that. But the 415 and 416 warm-ups that logged an end did so over two minutes before the close.
Code that is first compiled during a real day is a likelier cause, and on the second days a tenth of the processes did no opening. No profile was taken.

**Not traced.** In the tenfold cluster, two warm-ups of the first shard failed minutes before the day, when a practice validator could not tell that its log was up to date.
On the second fivefold day, a process of the first shard briefly heard only 6 voters 18 s after the close, and another logged its settlement only after 27 s.

## Before the second large run (b7aea572)

The flat table, standbys, rolls and the cheaper close were all tuned on four cores. What do they do on one, where the tunnel shares that core? One machine has no tunnel,
so this takes two shards at the tenfold day's load for each: 42 validators' machines, 6 for the load and one for the exchange.

The machines had only AVX2. One calm day of 801,608 bids missed 1,859, with a rush wait of 1,733 ms and results after 8.9 s. Every promise held. The first shard, which here has accounts too, had 98% of the misses.

| the median validator's core | computing | kernel | stolen | idle | of which the tunnel | segments a second |
| --- | --- | --- | --- | --- | --- | --- |
| 90 to 10 s before the close | 0.37 | 0.25 | 0.04 | 0.35 | 0.13 | 4,800 |
| the last second | 0.56 | 0.28 | 0.13 | 0.01 | 0.16 | 8,300 |
| until the cut is held, at 5.9 s | 0.67 | 0.17 | 0.09 | 0.06 | 0.08 | 2,700 |
| until the result | 0.74 | 0.16 | 0.07 | 0.01 | 0.08 | 2,900 |

The core is full from 10 s before the close, so the last shares are made after it. A process needs 5.4 s of processor time from the close to the result, and gets 0.62 of its core.
The sampler itself took 0.04, so the large run samples only a few machines. Warm-ups took 107 to 228 s, and the last of them held up the listing for two minutes.

## Spares on two shards (03201724)

Does a spare take over in time on one core behind a tunnel, with nine of a shard's 21 gone, and do the three days' steps fit the large run's budget? That takes the same two shards and 21 spares.

With AVX-512, one run each. The calm day missed 1,089, all in the first shard, with a rush wait of 1,149 ms and results after 5.3 s. With a tenth lost those were 513, 2,347 ms and 6.5 s.
With nine of the second shard gone, two spares had fenced them 1.2 s after the close and voted after 3.3 and 4.3 s. Nothing was lost, but **the result took 51 s**. All 14 are then needed, and one spare was a machine three times
slower than the other. It spent 22 s of its processor on a day's batches, rows and shares, while the others kept asking it for combinations.

One load host had 185,000 bids, and was still making its rows when the second and third days were listed. So the large run waits until every load host is ready, and has 40 shards and 138 load hosts in place of 41 and 117.

## The second large run (3a833f4d)

The request for 1,000 machines was refused again: no cluster of more than 500 was available. So it was the fivefold day on 20 shards, with 21 spares and 58 load hosts. A shard has 395,000 bids, as planned,
but the accounts and lots are half the tenfold day's. All 500 had AVX-512, where 4.0.0's had none, so **the gain over that run is partly the machines'**. [Sizing](../docs/sizing.md#what-a-day-needs) has the figures.
From the request to the last report took 25 minutes and 211 core-hours.

**When the shards finished,** in ms after the close, at each shard's median process: half; 90%; the last.

| phase | calm | a tenth lost | a quorum broken | the limit, and how it was counted |
| --- | --- | --- | --- | --- |
| a quorum has reported | 199; 224; 245 | 205; 259; 368 | 192; 333; 4,008 | 25: two trips and a sync |
| every cut is in the log | 1,270; 1,285; 1,293 | 1,093; 1,110; 1,124 | 4,757; 4,767; 4,803 | about 200: 20 cuts in a few blocks |
| the shard's shares are combined | 2,508; 2,757; 3,503 | 2,837; 4,184; 4,438 | 3,008; 4,196; 27,923 | about 1,400, at the floors of the arithmetic |
| the unlock | 3,629; 3,647; 3,651 | 5,098; 5,119; 5,123 | 28,153; 28,175; 28,182 | 100 after the slowest shard |
| the shard has its amounts | 4,251; 4,342; 5,057 | 5,748; 5,866; 6,548 | 28,870; 29,220; 29,324 | 500 after the unlock |
| the result has come down the tree | 6,142; 6,198; 6,224 | 9,186; 9,233; 9,237 | 31,587; 31,664; 31,669 | 2,500 in all |

| the median sampled validator's core, calm | computing | kernel | stolen | idle | of which the tunnel | of which compiling | disk busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 90 to 10 s before the close | 0.31 | 0.21 | 0.06 | 0.40 | 0.11 | 0.04 | 2% |
| the last second | 0.56 | 0.27 | 0.09 | 0.08 | 0.14 | 0.06 | 6% |
| until the shares are combined | 0.60 | 0.20 | 0.10 | 0.06 | 0.10 | 0.10 | 2% |
| from the keys to the result | 0.48 | 0.17 | 0.07 | 0.23 | 0.07 | 0.12 | 5% |

**Why the last ones were last.** Shard 2 was the slowest on both days with every quorum intact. It was the busiest, with 512,000 bids, which is 1.3 times the mean.
Its slowest sampled machine also lost 0.3 to 0.6 of its core to other tenants. It alone cost the calm day about 0.8 s at the unlock and 0.7 s at the amounts.

### What stands in the way

- **The busiest shard.** Everything waits for it twice. Pins would level it, and this run used none.
- **The calm day's misses** came from 8 of the 58 load hosts, and 81 of the 1,013 were due over 400 ms before the close. The cores have under a tenth idle then. I did not trace why those hosts' bids were the ones.
- **The tree with machines lost.** From the slowest shard's vote to the result took 0.7 s on the calm day, and 2.4 s with a tenth lost. I suspect waits for a silent sender between shards. It is not traced, since the first shard's logs of those days had been trimmed away.
- **The log's close** takes 1.1 to 1.3 s for 20 cuts, and 0.5 s for two. The shares go on meanwhile, so it is not yet on the critical path.
- **A spare is one core doing a day's work after the close.** It fenced its machine 1.4 s after the close and voted at 3.5 s. It then needed 13.9 s of processor time, and got 0.57 of its core.
  The way out is to make shares only for the heads that the survivors name, which changes what a member vouches for and is not built.
