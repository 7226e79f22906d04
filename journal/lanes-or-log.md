# Lanes, or the leader's log

The control log already has a leader. Ordering bids through it would need one chain of batches where [lanes](slots-and-lanes.md)
have 21, and a round costs every voter the same however few bids it carries. Commit a0b8504 has a prototype, and 153351c
removes it.

## The prototype

An entry validator checks a bid's signature and proof and forwards it to the log's leader. The leader orders all bids in
one chain, with the lanes' own votes, fsyncs and receipts, and starts a round as often as every 10 ms. When the control log
changes its leader, entry validators send whatever is unanswered to the new one.

It is not safe, and most of what it leaves out would slow it down:

- Batches go in a chain beside the log's blocks. A new leader starts a new chain, with no handover of the old one's lock.
- The leader takes the forwarder's word for signatures and proofs.
- Nobody replaces a leader that is alive but slow, or that leaves bids out.

Against it, a dead leader is noticed only after the control log's usual 800 ms of silence. That was not tuned.

## The runs

    ./gavel workload day --scale 0.05 --seconds 25 --seed 1
    GAVEL_PROTOTYPE=leader ./gavel rehearse day --out record    # or none

That is 75,000 bids, at a0b8504, with 21 processes and the load on one 32-core AMD EPYC virtual machine. For the kill,
`faults.csv` has the one row `-1000,kill,leader,`. The four cases ran in turn, three times, and every promise held in all
twelve runs. In the second and third rounds the virtual processors waited 152 and 261 s for their host, against 8 in the first.

| calm | lanes | leader |
| --- | --- | --- |
| rush wait, ms | 4,579, 6,160, 5,284 | 588, 671, 735 |
| missed bids | 84, 240, 209 | 0, 0, 0 |
| median wait from 10 s to 1 s before the close, ms | 131, 212, 167 | 38, 58, 39 |
| last safe moment, ms | -330, -390, -450 | -110, -240, -140 |
| time to results, ms | 3,361, 4,512, 3,914 | 1,765, 2,417, 1,903 |
| CPU per bid, µs | 8,103, 8,637, 8,212 | 7,952, 7,977, 7,679 |

| leader killed 1 s before the close | lanes | leader |
| --- | --- | --- |
| rush wait, ms | 909, 825, 1,174 | 4,923, 4,911, 4,944 |
| missed bids, of those due before the kill | 0, 0, 0 | 240, 174, 306 |
| never acknowledged, of about 6,780 due in the next 750 ms | 15, 13, 1,300 | **all, three times** |
| of those 6,780, acknowledged only by the result | 960, 405, 595 | 0, 0, 0 |

A rush wait of several seconds means that some receipts came only with the result. With a fault, the figure counts bids
up to 1 s before the close and not 250 ms, which is why lanes look better killed than calm. The last two rows are counted
from `history.csv`, and include up to about a dozen bids that even the calm leader did not acknowledge.

## What it shows

**On a calm day on one machine the leader wins clearly.** Its median wait is a quarter of the lanes', it misses nothing,
and its results come in half the time. Lanes slow their beat when voting takes too much of a shared machine, and a
receipt takes two rounds, so here they miss bids sent 250 ms before the close. Later commits changed the beat just
before the close (d12133c), and this comparison was not repeated. CPU is about equal, since the leader spends its saving
on more rounds.

**When the leader dies, the log takes no more bids.** No successor acknowledged one in the second that was left. A
shorter timeout would narrow that hole, but ordinary waits on this machine reach several hundred ms, so it would also
depose live leaders in the rush. With lanes, four in five of the same bids got in during the worst run, and nearly all
in the others.

Loopback hides two more costs, which are arithmetic and were not measured. Forwarding adds a round trip to the lanes'
three. And in the last second of the standard day the leader would send 53,000 entries of 326 bytes to 20 peers, which is
2.8 Gbit/s, against 130 Mbit/s from each owner of a lane.

Lanes stay, because no single machine should be able to shut everyone out of the last second. They cost calm latency
wherever validators are short of processor time.
