# The tree of shards

## The problem

On 527 machines the standard day was slower on 22 shards than on 8 ([scaling out](scale-out.md)). The first shard fed every
other, took in every tally and checked every cut, and the last receipts waited for all of that.

To see what really grows, `ShardCosts` (in the rehearsal's tests) runs a calm close in the simulator: 21 validators 20 ms apart, and a bid on each
of 2,000 lots in every shard. It counts what each process sends and receives from the close to the settlement. Work and
transfers take no time there, so its times show only the message delays.

| shards | first shard's process: messages, MB | the log's leader | any other | result, ms |
| --- | --- | --- | --- | --- |
| 1 | 1,484, 1.8 | 1,641, 6.0 | | 288 |
| 4 | 2,264, 3.3 | 2,589, 8.3 | 1,091, 2.0 | 443 |
| 8 | 2,598, 5.2 | 3,079, 10.7 | 1,146, 2.1 | 444 |
| 22 | 4,042, 14.4 | 5,119, 22.2 | 1,090, 2.3 | 445 |
| 40 | 5,911, 30.7 | 7,627, 41.1 | 1,118, 2.7 | 442 |

At 40 shards, 20 MB were blocks and 8 MB tallies, and 3,278 messages only said who held which tally. A day with 20,000 lots has ten
times the tallies and the settlement. I had expected the checking of cuts to be large too. Since shards attest their cuts it is 14 signatures each.

## What each change gained

At 40 shards, each on top of the one before.

| change | commit | first shard's process | the leader | a shard with six below it | result, ms |
| --- | --- | --- | --- | --- | --- |
| before | daa1f7b | 5,911, 30.7 | 7,627, 41.1 | 1,118, 2.7 | 442 |
| blocks and results go down a tree, and tallies are merged up it | aa995cd | 2,719, 8.3 | 4,458, 18.9 | 1,503, 7.6 | 511 |
| five validators give the leader each cut and hold, and give it whole | 6d5170a | 2,699, 8.1 | 3,194, 18.4 | 1,534, 7.2 | 500 |
| [last receipts come with the reports](last-receipts.md#receipts-with-the-reports), and the changes below | 6c3f887 | 2,769, 8.7 | 3,244, 20.1 | 1,589, 8.0 | 528 |

The tree costs 60 ms of message delays above 7 shards, and saves 22 MB, or 170 MB on a tenfold day. The other shards now serve the result about 60 ms after
the first, where they had waited for the settlement, which came 2.2 s later on one-core machines. With a tenth of 22 shards' machines
crashed 1 s before the close, the leader included, the result came after 586 ms, so no timeout lies on that path.

What still grows in the first shard is about 100 signatures, 10 messages and 70 kB for each shard: three certificates, each checked
two or three times, and the cuts in the blocks that it passes on. Half of the leader's bytes are the settlement, sent to its 20 peers after the results.

## What one-core machines showed

Those are single runs of one shard of 21 unless they say otherwise.

| what was seen | cause | change | after |
| --- | --- | --- | --- |
| On 4 shards, 14 of the first shard's 21 never finished warming up | Each read of an auction makes the first shard confirm the log, in up to 100 rounds a second for each process. The rehearsal's own hosts polled for the listing | 2b52961: steady reads share a round every 40 ms, and the rehearsal asks only when the log has moved | on 8 shards, all 168 finished |
| Checking 21 cuts took 44 to 56 ms of each core thread, on four cores too | Every process made one | ad72f1f: five go first and share the attestation, and `Cut.covers` is one pass | 12 to 16 ms |
| The cut was attested after 260 ms and logged after 1,120 | Probes every 50 ms filled the core, and the log passed over a slow leader and then the next. Meanwhile every process kept sending owners certificates to record, which cost 60 to 76 ms to verify | 3b967f2: probes follow the round trip, lateness is relative to it, and nobody is reminded after the close | 200 and 340 ms, with no change of leader. They were not timed apart, and the day was shorter, with the same peak |
| With only 37,500 bids, the shard held its cut after 1.7 s | 16,000 were in chunks that were not yet whole | 6c3f887: quiet lanes' ends are shared in the last 5 s | held after 0.88 s against 1.21 without, and results 1.5 s against 1.9, in turn on the same machines |

The first run with that last change was slower than the one before it, 3.1 s against 2.5, and I nearly took it out. Ticks had just been made twice as
frequent, so no core was idle, and the compiler was taking as much as the opening. [Making the compiler yield](jvm.md#once-the-process-is-warm) was the
largest gain of all on one core.

With 375,000 bids, ticks at least 32 ms apart gave a median wait of 135 ms, a rush wait of 539 and results in 5.5 s. At 64 ms they gave 173, 428 and 5.2 s, on
other machines. Only the median differs by more than two runs do, so the shorter spacing stays.

## The standard day

| shards | commit | median wait | rush wait | missed | close entry | results | in every shard |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | daa1f7b, before all this | 212 ms | 1,657 ms | 258 | 0.97 s | 8.9 s | 11.1 s |
| 4 | 061a7a6 | 141 ms | 522 ms | 0 | 0.41 s | 6.4 s | 6.6 s |
| 8 | 061a7a6 | 134 ms | 465 ms | 0 | 0.60 s | 4.9 s | 5.0 s |

The later commit also has quicker ticks, a quicker opening and another client. On 8 shards the first shard held its cut after 3.2 s, where three with as many bids took 1.5 to
2.1 s. Its opening got 24% of a core in the first 1.5 s and theirs 27 to 31%. The log was about 50 ms of its core thread, and its machines were slower: they took up to
128 s to warm up, and those of two other shards 78. Whether that is all of it is not known. On 4 shards the first was the quickest. If it is the log, giving the first shard fewer accounts is the next thing to build.

The floor for results on one core is the share work that the last seconds leave. A bid costs each process about 40 µs, the opening gets 35 to 40% of the
core, and in the rush ticks and the tunnels leave it almost nothing. So 50,000 bids in the last 5 s of one of 4 shards take about 5 s after the close.

## An upgrade with several shards

`cli/src/test/upgrade-shards.sh` starts 8 shards of 3 validators with 1.2.0, settles one auction and leaves another half bid. It then stops them and starts
this release on the same folders. Free, held and charged money were the same for all 16 accounts. 1.2.0's command line bid on, both auctions passed their
audits, and every balance ended as computed. `MidAuctionUpgradeTest` repeats that in CI, with 1.2.0's stored disks of 2 shards.

## Not built

| idea | why not |
| --- | --- |
| The log's shard takes few accounts or none | It would move every account's shard, so clients would break. With the tree the first shard does what any shard with six below it does, and the log. [Later built](thousand-machines.md#the-first-shard-without-accounts), for new rosters |
| A few of the first shard's processes feed each shard | It divides the growth by seven and does not end it. It also needs links between organisations across shards |
| Tallies are merged by ranges of lots | Every shard would then talk to every other |
| A process keeps and settles only its own accounts | That cost follows the accounts and not the shards, and comes after the results: about 30 MB for 400,000. The checkpoint's root covers all accounts, so stored logs and audits would need a second form |
| Each shard agrees on its own cut | It is a second agreement. Only the last receipts wanted it, and they now need no cut |
