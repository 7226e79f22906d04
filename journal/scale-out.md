# Scaling out: what broke first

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

None of this was seen to happen. It comes from reading the code with the sizes in hand: a cut with its reports is about
46 kB, a tally of 20,000 lots 1.8 MB, and a settlement 2.6 MB.

**Cuts, fixed.** Each of 840 processes makes its own cut, and each process of the first shard passed its 39 on to the
leader: 36 MB, on the connection that carries votes. If they were not logged in 300 ms, each sent all 39 to all 20
others, and again later. So slowness made twenty times the work. Settlements did the same at 52 MB a process. Now both are
offered by their subject and fetched by whoever lacks one, at the price of a round trip when the leader does. The leader's
patience also counted only the largest waiting command, and now counts the block that they make together.

**Tallies, fixed.** A process of the first shard takes in 70 MB of tallies, and asked someone else for any that it did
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
