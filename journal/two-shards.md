# Two shards of one-core machines

## The question

[The run on 1,000 machines](thousand-machines.md) can be paid for once. Do its scripts work on separate machines, how long does each step take there, and can one shard of
one-core machines carry a fortieth of the tenfold day? One machine has no tunnels, which take a third of such a core. Two shards are the fewest that merge tallies.
They need 42 validators' machines, 7 for the load and one for the exchange.
