# A fortieth of the tenfold day on one core

## The problem

A shard of the tenfold day has 21 machines with one core each, 375,000 bids with a peak of 13,000 a second, and 20,000 lots. The targets are no bid missed, a rush wait of 400 ms and results in 4 s.
Two such shards with AVX2 (b7aea572, one run) missed 1,859 bids, and had 1,733 ms and 8.9 s. The shard without the log missed 39, at about 800 ms.

The core was full from 10 s before the close. The tunnel and the host took 0.37 of it, and no share was made in the last 3 s. After the close one process used these core-ms:

| until | the cut | all shares | keys | amounts | its vote | the result |
| --- | --- | --- | --- | --- | --- | --- |
| core-ms | 350 | 2,980, with 370 for rows | 650 | 470 | 230 | 730, much of it storing rows |

## The roofline

**Heads.** A bid can link only to one that has its receipt. So the heads are each account's last bid, and all that a busy account has in flight. Replaying the busiest shard's rows gives:

| receipts take | 0.2 s | 0.35 s | 1 s |
| --- | --- | --- | --- |
| heads in all | 24,800 | 28,200 | 38,800 |
| of which from the last 5 s, and the last 2 | 18,200; 12,000 | 21,000; 14,200 | 30,300; 21,400 |

A full core leaves about 22,000 for after the close. With AVX2 each costs the average validator about 55 µs until it is combined: its proof 17, its share 18, the fold 8, combining 4, and the chunks' fixed costs the rest.

| after the close | core-ms |
| --- | --- |
| the cut and the last checks | 300 |
| 22,000 heads | 1,200 |
| keys and their witnesses | 300 |
| links, rows and the tally, in warm code | 400 |
| the core thread, the links and the collector | 350 |

That is 2.55 core-seconds, and the process gets 0.65 of its core. With two hops of the tree the floor is about 4.4 s for a median shard on those machines, and results wait for the slowest of 40.
**So 4 s needs quicker cores or fewer heads.** With AVX-512 the floor is about 3.3 s.

**The rush.** A tick costs 8 to 11 ms of the core with its packets, and a receipt takes three and a half. At 48 ms a tick that is 200 ms with nothing queued, and a calm second's 99.9th percentile is already 250 to 350.
One burst of 3,000 bids took that to 560 and 740 ms in quiet seconds, and the day has a hundred. So 400 ms in the worst second of 40 shards is out of this design's reach.

## How it was measured

`benchmarks/one-core-shard.sh` pins 21 validators with AVX2 to a core each, and makes those cores pay for packets and lose time. The figures below are from its forerunner, which also traced messages and shares, and had profilers in two processes.
It played the busiest shard's last 45 s on a quiet 32-core machine, with 90 µs at each end of a packet and 25% stolen. That shard also has the log and the reserves. **Each column is one run.**

| | bf01c24c | 4f079a3d |
| --- | --- | --- |
| missed | 820 | 377 |
| rush wait; median, ms | 913; 132 | 734; 144 |
| results, s | 6.42 | 4.54 |
| CPU a bid, µs | 2,303 | 1,988 |
| combined; keys; amounts; vote, ms after the close | 4,012; 4,886; 5,493; 5,772 | 3,152; 3,855; 3,924; 4,085 |

The changes were not played one at a time, since a run takes 32 quiet cores for four minutes. These are each one's own traces in those two runs.

| change | before | after | its cost |
| --- | --- | --- | --- |
| Ticks take a third of a slow machine, and not half | 49 and 31 a second, at 10 s and 2 s before the close | 36 and 25 | 12 ms on the median |
| On one core, heartbeats and questions ride on ticks until the close. With the row above: segments a second, 12 to 5 s before it | 3,085 | 2,162 | a refusal waits a tick more |
| A slow shard makes its early shares up to 10 s earlier: heads in the chunks that are left at the close | 27,300 in 133 | 23,200 in 95 | 9,000 more shares at each validator, in idle time |
| A made-up close of 32,000 bids and 5,000 lots ends the warm-up: core-ms for links, rows and pages | 162, 162, 95 | 54, 86, 48 | 6 to 10 s of warm-up |
| A roll that shows no key chains no entries. One waiting reader had the whole day chained during the opening: core-ms | 224 | 0 | |
| `HeadStart` keeps the chunks' orders, and the opening looks round less often: core-ms of its timer in the last 3 s | 70 | 28 | |

On separate machines with AVX-512, two shards at 03201724 had results in 5.3 s. The shard without the log missed nothing, had its cut held at 2.3 s, and took 0.8 s from the unlock to its vote.

**Not measured alone:**

- In the last 2 s, full cores take over no other checker's lane, and check nothing while their receipts are slow. That is about a tenth of the core, and it is owed after the close. The runs above hardly reached this state.
- After the close a process checks its own lanes first, and makes no shares while over 4,096 entries for each worker are unchecked.
- Only spares with no backlog are invited to make shares.
- Tallies are seconded, as results are. In the first run on separate machines the 11th vote came about 130 ms before the 14th.
- The tree's bulk links are opened at the listing, and a result is encoded once for all the shards that ask for it.

## Stale questions

In the later run the last 95 chunks had 23,200 final heads, but their first combinations had 29,700. Openers had asked before the last half second's links were seen, and asked again only if a fifth had gone.
They now ask again once the heads are final, if a sixteenth has. A member keeps its shares by position, so none is made twice. Second proposals, after a slow member was replaced, added a further 6,700 folds. Those stay.

The optimising compiler took 12% of the process through the close, while under 2% of the samples were in code that it had yet to compile. Its niceness went from 12 to 17.
I did not go to 19, because a method that is thrown away can wait in the interpreter until that compiler gets to it. On separate machines `ShortHashes.hash` had spent about 130 ms there.

**Those two changes showed no gain.** `one-core-shard.sh --seed 4178` played the last 45 s once without them and once with them, on a host with no AVX-512. The second run also had the rows wait for the hold, as below.

| | missed | rush wait, ms | combined; keys; vote, ms | results, s |
| --- | --- | --- | --- | --- |
| without | 975 | 913 | 3,673; 4,514; 4,865 | 5.17 |
| with | 914 | 912 | 3,510; 4,537; 4,845 | 5.30 |

I had expected half a second from them. One run each cannot tell whether that is noise. The hold came 160 ms sooner and the rows took it back, which pays only where other shards wait for that hold. [Three takeovers on one core](spares.md#practising-the-takeover) showed no gain from the niceness either, so it is 12 again.
They showed none from the rows' wait, which has since become part of the rule that a lagging validator's rows give way to its shares. Asking again stays on the strength of its counts, and has no timing of its own.

## A late fourteenth

With nine of a shard dead, both spares were needed, and one was on a machine a third as quick as the other. It had the cut's batches after 34 s, and the result came after 51 s.
By the samples its opening and filing got about a third of its core. By the code, each of the 14 was meanwhile asking for 64 combinations every 250 ms, which nobody had.

- A process now asks for two, once the oldest has been sought in vain three times. It asks for all again when one comes that it had no part in.
- With only a quorum up, every opener makes the same proposal. A member now folds it once.
- One full core leaves the register and the rows until its shard is held. Every shard waits for that hold, and seconding means that none waits for this process's tally, which had taken 4 s more.

None of the three has been timed with a late member. Making shares on seven peers' word of the heads would skip the filing too. It changes what a member vouches for, and was not built.

## On 500 machines

Twenty shards at 3a833f4d, one run each. 4.0.0's calm day at this load had missed 5,446, with 1,539 ms and 10.1 s.

| | missed | rush wait, ms | results, s |
| --- | --- | --- | --- |
| calm | 1,013 | 975 | 6.0 |
| a tenth lost | 129 | 763 | 9.0 |
| eight of one shard gone | | | 31.4 |

**Every target is missed.** On the calm day the median shard was held at 2.5 s and voted at 4.4. Shard 2 was held at 3.5 s and voted at 5.3, so one slow shard cost about a second on each side of the unlock.
The shards knew their own heads only at 0.9 s and the close entry at 1.25, although their cuts were attested at 0.2. That wait for the log is not traced, and is the next thing to look at.
On the third day the spare had its heads at 21 s, after 9.5 core-seconds on half of its core.

## What the simulator found

Seeds 570001 to 571435 ran at 9d3df4ef, and 27 failed. In 25, the simulator threw at a shard that the auction lacked. That check has been mended, and the one seed of those that I replayed now passes.

- **571305** broke `receipts-are-revealed`, after a takeover from a running machine, a full disk and two restarts. It passes since the later fixes to takeovers, but I have not shown that they are why.
- **571220** went through five views a second with no proposal, for good. I had blamed its six liars or its placement, and it was neither. Its pools held 64 orders, and at each change of view all 20 peers sent all of theirs to the new leader.
  At that day's 139 µs a message they took it 190 ms, so it answered its probes late and was deposed, and so was the next. A new leader is now sent only cuts, holds and what has yet to be repeated to everyone. `AgreementTest` counted 1,344 messages before.

## What did not help, or was not built

| idea | outcome |
| --- | --- |
| `-XX:TieredCompileTaskTimeout` of 5 s or more, so that the close's methods stay queued, with and without `Tier4LoadFeedback` | The made-up close's rounds fell from 350 to 90 ms either way. |
| The serial collector on half of the validators of one run | My measure was processor time until each step, which on a full core is only the clock. So it shows nothing, and the question is open. |
| A shorter wait for links, of half the time and not four fifths | In a replay it left as much work at the close as the earlier horizon, with as many shares. |
| Tallies of amounts first, and the winning bids afterwards | The first shard would get 10 MB from 40 shards where it gets 12 from six, over 840 new links. It saves about 0.3 s. Packing today's tally saves a third of its bytes, since the slot alone is 32 of 102. Neither is built. |
| Witnesses keep u and W decoded from the fold | About 90 core-ms. Not built. |
| Only seven members fold W | About 100 core-ms, for a new form of testimony. Not built. |
| A faster tally | Warm, it is flat: links 110 ms, rows 105, pages 85, the tally 22, a merge 22 and the result's tree 16, for 378,000 bids. |

## Wrong guesses

- That the scattered reads of `LinkRows` were the cost of links. Two thirds of it was cold code.
- That clients' packets filled the tunnel. On shared connections they are a tenth of its segments, and ticks are most of the rest.
- That copies explained the extra heads. Lanes proposed 1 to 2% more entries than were acknowledged.
- A day of 45 s is not the standard day's last 45. It has the same bids, and a peak of 37,000 a second. My first profile was of that.
