# Spares: another machine takes a process over

## The problem

One shard without a quorum holds up every lot. By calculation, losing a random tenth of 41 shards' machines does that on 2.5% of days.
Recovery already let an empty disk join 13 survivors, but only at the address in the cluster file. And nothing kept two live processes of one
validator apart: each took the highest boot number that it heard plus one, so an old process that restarted beside its spare took the same number, and both voted.

## The rules

1. A machine is named by its `Address`: an endpoint of its own, or "the cluster file's". A `Move` is the validator's signature on a shard, a count and an address.
   Everyone keeps the highest, by count and then by address. That needs no quorum, so a move can be taken from anybody.
2. A machine signs a move only with a leave that its administrator or its fencing command has stored. The leave names the machine and the move that it ends, and any later move voids it.
3. A `Boot` carries its machine's move and a nonce. A machine registers a boot only while the highest move that it knows names it.
4. A peer keeps the first boot that it sees for each number, and says which in every answer. A start that is shown a rival with its number or a higher one
   takes a higher number and asks everything again, or stops if the rival's move outranks its own.
5. A process that learns of a move away from it stops for good. What it still signs names boot 0, which counts with no honest vote.
   It answers its first successor, and no other recovery and no read.
6. A spare needs 13 answers, as every start does, and 12 of them from disks that are not refilling.
7. If the old machine is said to be running, the spare also needs that machine's memory, and answers no peer's recovery until it has it.

## Why it is safe

The numbers are for 14 of 21. In each shard at most 6 validators are *faulty* at a time. A validator is faulty if it lies, or has a lost disk that is not refilled, and now also
**from a takeover until its spare has refilled and its old machine is off or has learned of the move**. So while two machines of validator V can both act, at most 5 others are faulty.

**A. No two starts of V finish recovery with one number.** Each has answers from 13 of the 20 others, so 6 answered both, and one of those is honest and has its disk.
It stored the first of the two boots before it answered, and never replaces it by one of the same number. Its answer to the second therefore shows the first, or a higher one,
and by rule 4 the second does not count that answer. A liar cannot invent a rival, since a boot is signed. A process that votes never takes another number, whatever it is shown.

**B. Once the spare has registered boot N, the old process's votes add nothing that the spare does not know.** This is the old argument for votes in flight, which never needed the old process to be dead.
A certificate with a vote of boot M < N has 13 other voters, none of whom knew of N as it voted. Six of them are among the 13 that registered N, and one of the six is honest with its disk.
It voted before it registered, so the memory that it then gave has that batch, ack, lock or view. The spare takes that as its own, and so contradicts nothing that can count.
Whatever the old process signs later needs the same 13, and gets a certificate only for something that this peer had already signed.
With A, every two starts of V are ordered in this way. All parts of a memory must be given under one number, which is why rule 4 begins again with the log.

**C. An old machine that has not heard is an old disk that answers.** It may tell a third validator's recovery, or a reader, what it knew before the move, and nobody who is asked may know better.
That is why V stays faulty until that machine is off or knows. A fencing command gives the first. The second takes one exchange with any peer that knows:
a peer answers each heartbeat or question of such a machine with the moves, and drops all else from it. A machine that is replaced at its own address is named by the new move too, so it never learns, and V is faulty until it is off.

**D. A superseded machine does not come back by itself.** After a restart it needs 13 answers before it registers. If its successor has finished, one honest answer has the successor's boot, and so its move (as in A).
By rule 3 it then registers nothing. Its own disk keeps the move, too.

**E. Nobody is misdirected.** Only V's key signs V's moves, and an old move never outranks a newer one. A connection still has to show V's TLS key.
A liar can withhold a move, which one honest connection mends. It can move its own processes as it likes, and so have peers and clients begin a TLS handshake with any address, and no more.

**F. What a spare costs.** Six liars and eight honest processes ack a bid, and the eight are cut off. Today the shard waits. If one of the eight is taken over, its spare, the liars and the other seven are 14 that
do not know the bid, and make a cut without it. That is 7 faulty. So each spare takes one liar's place, and a takeover needs more than silence, which liars can arrange.

**G. Two at once.** A spare's 13 answers include at most one refilling disk (rule 6). Of the 6 that they share with any earlier quorum, 5 are then neither spares nor other empty disks, so with 4 liars it
learns every promise, however many spares start. With 10 machines gone, none gets its 12, none signs a move, and the shard waits for the old disks as it did before.
The core does not count how many spares are fetching batches: a hard count needs a lock that a dead spare or two liars would hold for ever. [The spare's program](fencing.md) keeps to two while nobody lies, and the promise counts every one.

**H. A running machine's handover takes no liar's place.** It stops voting, syncs the move, and only then tells its memory, so that memory is final and is what a restart on its own disk would have had. Until then the spare
says nothing for V, and tells no successor of its own. Only one successor gets the memory, so of two that race, the one that outranks may wait for its administrator. Batches come by their hashes from any holder, the old machine first, and none that it promised is forgiven on the peers' word. Two things are not handed over, as with any lost disk: a seal whose report no process has stored, for which the spare has its clock, and
the urgent orders that V holds, which the spare has only once a peer offers them.

## What the simulator found

All were in the handover from a running machine, or before a spare's move. None broke A to G.

- A start forgives a promised batch once 13 peers say that they lack it. With 6 liars that holds only if the old disk is counted as lost, so a handover left a batch on too few disks. What the old machine promised now stays owed.
- The same, after the new machine restarted and forgot which those were. It now asks the old one at each start until it has them.
- A new machine waited for batches, and in another day for a block, that only the old one had among the living, which needs a cluster that tolerates no liar. It now fetches from that one too.
- A spare that had its first answers early never learned that the peers it lacked had moved, since gossip goes only to machines that run a process. It now asks everyone until it has moved.
- A cancelled auction was copied by the certificates of 13 peers, which is again enough only if the old disk counts as lost. A quorum could then hide an entry of it from its owner. The old machine's certificates are now needed too.
- A move that peers had heard of was lost from its own disk. After a restart the machine took itself for the old one, and voted without that one's memory, so a bid with a receipt could have been cut off (seed 571305 at 9d3df4ef). The leave now names the old machine from the start.

One day (seed 30094 at 371af45e) broke `reads-have-every-receipt` by a fault of the check. It read a new machine's batches from a slow disk, where the route reads them from memory.

At 3a833f4d, 1,900 new days of every kind and 800 with takeovers passed. The cancelled auction showed after that, in another sweep. On 61358d64 only 100 new days with takeovers have run.
Nearly every find was in the handover from a running machine, so trust H less than the rest.

## What a second reading found

Another reader found the argument sound, and four places where the code was not the argument. Over 7,000 simulated days had shown none of them. `TwoProcessesTest` has the first two.

- A liar could show an old process its successor's boot, in a question about held batches. It then took that number, and both counted. That needs a successor at the same address, since a move would have stopped it.
- A leave named no machine. A spare that started late, after another had taken over, displaced that live one with no fence.
- Two successors could both have one running machine's memory, and a successor could pass on an empty one.
- A superseded process went on answering reads from its frozen ledger.

That reader then read the fixes, and found that they close all four. It found no history within the bound that loses a receipt, forks the log, redirects anyone, or starts a takeover on silence alone.
Four liars can let a third spare in, which G allows for. The first two findings were shown by tests, and the other two by reading.

## What a third reading found

This one read only the handover from a running machine, and a shard that is added again. 4,000 simulated days had just passed, and neither finding came from one. `TwoProcessesTest` has both.

- **The successor spoke of what it lacked too soon.** Before it had copied the old machine, it told a recovering peer that it did not hold a batch, or had no tips of a cancelled auction. With five liars it can be the one honest
  answer that such a peer relies on, so H was false. It now answers neither question, and no successor of its own, until it has taken over. The price: two such handovers in a shard with only a quorum up may wait for each other until one more peer returns. Both vote meanwhile.
- **A boot did not sign its shard's placement,** as a move does. In a shard that is added again, a liar could show a starting peer the higher boots of the former processes. That peer's votes would then not count with the new processes', and a few restarts would cost the shard its quorum. No answer would have been wrong.

H still leaves out urgent orders. The successor neither holds the old machine's, nor knows of a block that the old one voted for and did not lock. For those orders a handover counts as a lost disk.

## From the fence to the result

The target is a result within 30 s when 8 or 9 of 21 go 1 s before the close, with 375,000 bids in the shard. With exactly 14 left, everything waits for the slowest spare, which must fetch and file the whole day before it makes a share.

| run | fenced | voting | has the batches | result |
| --- | --- | --- | --- | --- |
| 4 validators and their spares on four busy cores, 347,000 bids, 0a395107 | 0.3 s | 0.9 s | 4.4 s, after 4.7 core-seconds | 5.8 s |
| two shards on one-core machines, 9 gone, 03201724: the quicker spare | 1.3 s | 3.4 s | 11.4 s, after 4.9 core-seconds | 51 s |
| the same run's other spare, on a machine a third as fast | 1.3 s | 4.3 s | 34.4 s, after 15.2 core-seconds | 51 s |
| 20 shards on 500 one-core machines, 8 gone, 3a833f4d. The spare got half its core | | 3.5 s | 21 s, after 9.5 core-seconds | 31.4 s |

Each is one run, and nothing was lost in any. Both runs on separate machines miss the target.

- The first run's profile is flat. Of 229 samples until the batches, hashing them has 28, storing and indexing 22, the book 44, the heads 27 and shares 29. Compilations of over 0.1 s took 2 s beside that, since the warm-up does not practise a refill.
- The roofline is about 5 µs an entry, or 2 core-seconds: 1 to receive and store, 1 to hash, and 2 to 3 to [file](restarts.md). The spare takes 13.
- On the slow machine, the workers were not among the nine busiest threads for the first 22 s. The core thread, the peers' threads and the tunnel were, and much of their work was 13 waiting peers asking for combinations. Those questions have since been cut, and rows wait for the shares.
- Not built: shares for the heads that the survivors name, before any filing. It would take the refill off the path to the unlock, but a member would then vouch for heads that it has not derived, which bears on secrecy.

## The rules of a move

Peers store a move and pass it through the shard and along the tree, and validators give it to their clients.

- **One process counts.** The old one may be only paused or cut off. Peers register one start for each boot number, so the two cannot share a number, and the rule for votes in flight does the rest.
  A machine that hears of a move away from it stops voting and serves its disk, until its administrator tells it to take over again.
- **A spare costs a liar,** as any empty disk does. Six liars and eight honest processes may have acked a bid. If the eight are cut off, a spare for one of them completes a quorum that does not know it.
  So silence, which liars can arrange, never starts a takeover: the organisation must say that its machine is gone. Of a spare's 13 peers only one may be refilling too, so spares bring back a shard of 12, and no smaller one.
- **An old machine that still runs** stops voting and hands over all that it has promised, before the new one says anything. That takes no liar's place, if it stays on until the new one has refilled.
  Urgent orders that it holds are not handed over, so for those it counts as a lost disk until a peer offers them. The new machine cannot hand over in its turn until it is ready.

A spare fetches settled auctions only once a close that is near has settled.

### Practising the takeover

`SPARE=1 benchmarks/restart.py` has a warm spare on one core take over a closed auction of 375,000 bids, with four validators. Its profile was flat again, on a busy machine with AVX-512. In core-ms of 10,200:

| compilers | table, book and heads | shares and keys | receiving | signatures without a peer's word | storing | hashing | collector | rows |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2,500 | 1,000 | 1,000 | 900 | 600 | 600 | 450 | 600 | 400 |

Most of the rest is the core thread. But 123 optimised methods were thrown away, since the warm-up had never started a process, followed a move or fetched a lane. So a spare now ends its warm-up with four takeovers in the practice cluster, and one more auction.
That takes it 14 to 20 s longer. The variants ran side by side on a quiet machine with AVX2, three times. These are core-ms until the shard was held, and then seconds until the result:

| variant | first | second | third |
| --- | --- | --- | --- |
| before | 5,330; 6.73 | 4,480; 5.46 | 4,190; 5.24 |
| with the practice (chosen) | 4,510; 6.08 | 3,430; 4.79 | lost to a fault of the script |
| the compiler's niceness at 12 and not 17 | 4,840; 6.36 | 4,260; 5.37 | 4,720; 6.08 |
| rows do not wait for the hold | 5,020; 6.68 | 4,280; 5.33 | 4,830; 6.04 |

So the practice saves about a fifth, by two pairs, and the other two change nothing here. A fifth would bring 31.4 s under 30, and leave 51 s far over it. **No run on separate machines has shown either.**
With four lanes the day has fewer batches than with 21, and no 13 peers wait on the spare.

## What was considered

| option | why not |
| --- | --- |
| a random machine id in the data folder | Every lost disk would be a takeover, and a restored backup would be the old machine. The address is what peers need anyway. |
| moves in the control log | The first shard may be the one without a quorum. |
| the endpoint in the boot alone | With 12 survivors two spares need each other's answers to choose their numbers, and cannot find each other before they have one. So the move is signed at 12 answers and the boot at 13. |
| a spare dials all 860 processes | That is 860 handshakes on one cold core. Gossip through the shard and the tree takes a few hops, and only when something has moved. |
| clients ask for moves when a dial fails | It adds requests to a rush with 7 validators down, when nothing has moved, and a dial to a vanished machine fails only after 5 s. A validator sends its shard's moves ahead of a reply instead. |
| a superseded process exits | It then could not hand over its memory without a restart, which reads all its bids again. |

## Can a spare cost no liar?

No, if it is to bring a quorum back. Take two runs. In the first, 6 liars and 8 honest processes ack a bid, 7 of the honest ones are cut off, and the eighth is replaced. In the second there is no bid and no liar, those 7 are dead, and the eighth is replaced.
The liars of the first run act as their namesakes do in the second, so the spare and the other 13 see the same in both. They must give a result in the second, or spares are of no use, and so they give one without the bid in the first.
Only a spare that had stored the bid before the ack could tell. That is a second replica of every shard, on the path of every receipt.

One build had a spare hear 14 others. `LiarInATakeoverTest.noResultLacksThemIfItLies` then passed, and the same shard with no liar never settled. It was reverted. An independent reader has checked this argument.

Since H was written, a running machine [hands over its urgent orders too](bugs/moved-process-drops-held-orders.md), and two successors [do not wait for each other](bugs/two-successors-wait.md).
