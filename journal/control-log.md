# The control log

## The problem

Gavel promises results while any 14 of 21 validators are reachable, and the usual BFT engines need 15. So the log is
ours. It carries a handful of blocks a day, which makes throughput irrelevant, but two of them (the cut and the hold)
sit between the close and the results. What matters is the delay of one block, above all just after seven validators,
the leader among them, have died.

## What it costs

From the test network of `AgreementTest`: 21 logs, simulated time, 1 ms for a message and nothing for anything else.

| case | until every running validator has the block |
| --- | --- |
| calm | 4 message delays: 1 submit, 21 proposals, 882 votes, and afterwards 840 statuses |
| the leader and its six successors killed as the command arrives | 700 ms, nearly all of it noticing the silence |
| six leaders in a row that send heartbeats and no proposal | 10.0 s |
| each of 21 restarted in turn, with a block after each | under 500 ms each, so no timeout |

The alternatives below were weighed on paper, not built.

## Choices

**Votes go from all to all.** Collecting them at the leader would cut 882 votes to 42 and add two message delays to
each of the two blocks that readers wait for. At a few blocks a day the messages cost nothing.

**No two-delay fast path.** A block committed by F first-round votes must be recognisable from any 14 validators, of
whom 6 may lie: F - 7 - 6 must be a majority of 14, so F is 21. It would wait for the slowest validator and be off
whenever one was down.

**Locks, not a justified view change.** In PBFT a new leader proves its choice with a quorum's signed reports. Here each
validator simply refuses what contradicts its own lock, as in Tendermint, and the leader waits up to 200 ms to hear the
locks. Safety then rests on two kinds of vote and nothing else, which kept the argument about lost disks short. Wishes
for a view only have to stop liars from moving it, so they need no boot vectors, and wishes for different views count
together. That last part matters: validators disagree about who is dead, and would otherwise split their wishes.

**A returning validator is barred from one round, not from the view.** The starting design has it ask for a later view
at every start. Granting that always lets one liar change the view for ever, and makes a rolling restart 21 view
changes. But a forgotten vote can only count beside the vote of a peer who voted before it registered the new boot, and
that peer reports its commit as well as its view. So the danger ends one height above the highest commit reported. The
validator votes again after the next block, and the view changes only if it leads or the quorum needs it. The price:
if seven restart and seven others then die before any block, the view change comes then, inside the same second that
noticing the deaths takes.

**Bodies are synced before the first vote.** Storing the body with the lock would save one fsync. But a liar can keep a
lock to itself, wait for a power cut, and then show it. Every honest validator would take that lock, none would have
the body, and the log would stop for good.

**The outcome is in the header.** A Merkle path to an order proves that it was logged, not that it was accepted, and
refused orders have to be logged, or a validator could keep a refused payout and replay it when the money arrives. So
an order has a block to itself, voters judge it before they vote, and one certificate proves a listing, a cancellation
or a refusal. A sequence number would also stop replays, but two of the exchange's terminals would then race for it.

**Checkpoints are certified beside the log.** A state root in every header is the usual way. With 400,000 accounts:

| step | time (second run, a busy shared machine) |
| --- | --- |
| enrol them, in 8 orders | 1,000 ms |
| fix their funds at the close entry | 0.4 ms |
| take the snapshot | 9 ms |
| encode and hash it (34.7 MB) | 181 ms |
| decode and restore it | 854 ms |

181 ms does not belong in a vote, and an incremental tree is a lot of code for a root needed once a day. Accounts are
immutable records, so fixing funds and taking a snapshot are copies of a list, and a worker does the rest.

**Restarts and empty disks begin one checkpoint back.** The latest checkpoint follows the latest settlement, so a process
that began there would never see the close entry of the auction that readers are asking about. Going one back costs a
day's blocks. For the same reason a process jumps only on the advice of 7 peers: one liar could otherwise push a
slightly slow validator over a settlement.

**The next epoch inherits through its own log.** The other way was for each administrator to import the final snapshot
into each new data folder: up to 1,000 manual steps, and a second kind of genesis for empty disks, other shards and
audits to know about. As orders, the pages use all of that unchanged. The exchange carries them, and it could invent a
predecessor, but it can already credit whatever it likes.

## The leader at the close

Noticing a death by silence takes 800 ms, and heartbeats do not show a leader that is deaf or has a long queue. That one
cost 1.5 s after the close, and as much again for each successor like it. A shorter silence for all would have needed more
heartbeats from idle validators, and would not have helped with the second kind.

So for 5 s before a close each validator sends the leader ten probes a second, and probes the others only while the leader
is late. The same test network:

| case | the next block, before (89c0d49) | with probes (5d1f5a9) |
| --- | --- | --- |
| the leader and six successors killed 500 ms before the close | 200 ms | 4 message delays |
| a leader that has heard nothing for 1 s, and still sends heartbeats | 2,198 ms | 4 message delays |

The first version wished for the next validator that answered promptly. With every echo lost, that is the wisher itself,
and wishes for different views count together: the test saw 224 view changes in 4 s. A leader now counts as late only while a
quorum is prompt, so a shard that is slow all over keeps its leader. That version also took 98 ms in the first case, because the
new leader waited out its 200 ms for the locks of dead peers. It no longer waits for the late.

On real processes (21 validators, 30,000 bids in 20 s, one machine at a load of 60 to 100 from other work, one run each), in
ms after the close at one validator in the middle of the field:

| fault | reports | close entry | held | unlock | result |
| --- | --- | --- | --- | --- | --- |
| the leader and six successors killed 1 s before | 177 | 293 | 1,077 | 1,101 | 1,568 |
| the same cut off | 932 | 1,272 | 4,112 | 4,230 | 5,629 |
| the leader and two successors running a tenth of the time | 89 | 175 | 3,188 | 3,291 | 4,284 |

The log's two blocks took 140, 458 and 189 ms of that. The rest is the opening's.

One timer was on the calm path. A validator that had the hold's certificate before it had applied the cut offered it again
only with its own next vote. It now offers it when the ledger moves.

## Leaders that answer probes and stall

The probes above did nothing about a leader that answers them and proposes nothing. Six of those in a row cost the cut 10 s,
and a liar can behave well until the cut arrives, so no test before the close can find it. Only the wait itself can shrink.

| option | verdict |
| --- | --- |
| a fixed short wait near a close | Not built. It is wrong on any network slower than the one that it was chosen for |
| empty blocks in the last seconds, to depose stallers early | Not built. A liar commits those and stalls the cut |
| a shuffled order of leaders | Not built. Any public order has runs, and liars can be those validators |
| four measured round trips and 80 ms (chosen, 448d626) | below |

Every validator now probes every other, since a leader's own answers cannot set its deadline. That is 20 probes and 20 echoes
a second for each peer, so it starts 1 s before the close and no longer 5 s. A probe waits for its sender's disk, as a vote does.
Otherwise a cluster whose disks are all slow would depose seven honest leaders before the wait doubled.

In `AgreementTest`, with 1 ms for a message unless a row says otherwise:

| case, until the cut is logged everywhere | before | after |
| --- | --- | --- |
| six leaders in a row stall it | 10.0 s | 0.56 to 0.58 s, though they withhold their locks too |
| the leader and six successors vanish at the close | about 400 ms, by the old rule's timers | 110 ms |
| 150 ms for a message, and an honest leader | | 453 ms, which is three delays, and no change of view |

The floor for six stallers is six changes of view, each of about three round trips. The wait for locks had to shrink with the
patience: liars that withheld their locks would have held an honest leader for 200 ms, past its own deadline.

The cut was only offered to the leader, which took six delays whenever another process had it first.
The first shard's cut now goes whole, in four. I found nothing else to take off the path of the cut and the hold.
Three delays is the least for a quorum that may be all who are left. The sync before the first vote keeps a lock's body through a
power cut, and the one before the second keeps the lock.

## Checking the tests

The tests passed on their first run, which proves little, so four rules were removed one at a time: the lock, the sync
before a vote, the bar, and storing bodies. Each removal failed exactly the test written for that rule. In the
first 600 simulated days, 234 of them with liars, no failure came from the log.

## The handover under faults

The simulator has no handover, so it was tried by the manual's commands, on real processes of one machine. A separate model of
every account's free, charged and paid-out money was compared to the cent after each handover, and always matched.

| tried | outcome |
| --- | --- |
| 1 to 3 to 2 shards with auctions between, new members and a new exchange key (4acb65f) | every audit and old receipt passed |
| 13 handovers in a chain, with 4 to 7 validators. In each, one fault: a whole cluster or the command killed, a quorum lost to a pause, or an old or empty disk. Two credits and two payouts raced it, and two repeats ran at once | each order acted once, in one cluster or the other |
| an old disk that had missed the final entry, with one peer left; an empty disk after the end | both caught up, and exports passed |
| 1,000,000 accounts, cut short between pages, with the new cluster killed and one disk emptied | the repeat took 21 s |
| a credit, a payout and bids signed for the old cluster, sent to the new | refused |

**One slip could strand every balance.** Given a next cluster that had already inherited, say from a trial, `hand-over` ended the
old log and only then was refused. No other cluster could inherit. It now asks the next cluster first, with an order whose refusal
tells. Its accounts would not tell, since it may have inherited none.

Lesser findings: a repeat waited for 2q-n old validators though the final state proves itself; `exchange accounts` and `exchange ready`
gave no sign that a cluster had ended; and the manual implied that the commands could read an auction by id from one old process.

## What is weak

- A lying leader can hold each block for just under its patience and keep its place. That is 1.5 s for an order or a settlement.
- An order is judged on the core thread: about 125 ms for 50,000 enrolments.
- The summaries of ended auctions grow by one a day for as long as an epoch lasts.
- A roster does not name its predecessor. If a handover is cut short after the old log's end, and the exchange then hands another
  cluster of that epoch to the same heir, the first one's balances are stranded. Closing that needs a new roster format. The manual
  says how to carry them over by hand.

## Agreement in brief

The first shard agrees on the blocks, under a leader that changes with each *view*. The leader proposes a block, and each validator verifies it, syncs it and sends everyone a *prepare* vote.
A quorum of those is a *lock*. A validator that has a lock from its present view syncs it and sends a *commit* vote, and a quorum of those commits the block.
A validator prepares no block while it holds a lock on a rival, and a new leader proposes the latest lock again. So a block that may have been committed anywhere is never replaced.

If the leader is silent or a command has waited too long, validators wish for the next view whose leader they can hear, and q wishes move the view. Any number of dead leaders in a row therefore cost one change.
Around a close these waits shrink to a few round trips, because the results are waiting on the log.
