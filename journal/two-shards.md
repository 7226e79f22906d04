# Two shards of one-core machines

## The question

[The run on 1,000 machines](thousand-machines.md) can be paid for once. Do its scripts work on separate machines, how long does each step take there, and can one shard of
one-core machines carry a fortieth of the tenfold day? One machine has no tunnels, which take a third of such a core. Two shards are the fewest that merge tallies.
They need 42 validators' machines, 7 for the load and one for the exchange.

## The answer

The scripts ran as written. All 400,000 accounts were enrolled after 89 s, the 20,000 lots were listed after 147 s, and sealing left 25 s of its 40. Each day had 810,746 bids and ran once. Every promise held.

| day | median wait | rush wait | missed | results | generator's lateness |
| --- | --- | --- | --- | --- | --- |
| calm | 140 ms | 557 ms | 0 | 4.5 s | 13 ms |
| a tenth silent, with the leader | 134 ms | 744 ms | 0 | 4.7 s | 13 ms |

So a shard carries its part, but both rush waits and the calm day's results miss the targets for 1,000 machines. The first shard, which here has accounts, held its cut 0.8 and 1.5 s after the second.
Among 41 it has none, which may win that back. The second hop and the slowest of 40 shards will cost about as much.
