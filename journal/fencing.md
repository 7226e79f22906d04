# When a spare steps in

## The problem

[A process can move](spares.md), but somebody has to decide that it should, and within seconds: results are due 30 s after the close. A wrong decision is costly, since each spare takes a liar's place until it has refilled.
The spare also has to be ready. A cold validator needs a minute of compiling, and the tenfold day's ledger has 400,000 accounts.

## What was built

A spare is not a peer before its takeover. It asks `/health` of its own validator's processes twice a second, and of a shard's other 20 only while its own is silent there.
It reads the log from its own processes with its validator's identity key, into a store and a `Chain` that the node then goes on from. It holds the same practice auctions as any validator.

| question | choice | what lost, and why |
| --- | --- | --- |
| how few voters | under 14 | Under 15, as first planned, spends a liar and the organisation's one spare on a shard that works, in the middle of its opening. |
| whose word | most of at least 12 answers | Counting the answers alone takes a busy process for a dead one. With fewer than 12, two spares are no use, and the spare may be the one that is cut off. |
| how soon | at once within 5 minutes of a close, and otherwise after 30 s | One-core machines fall silent for seconds while they warm up, and the warm-up ends at those 5 minutes. |
| a process that was never seen | left alone | After an upgrade, the first 12 to start would have had the rest switched off. |
| following the log | over the API | As a peer in a shard of its own, it would have needed a case in the links, the tree and the snapshot join. |
| the fence's arguments | a list, with `{host}` and `{shard}` | A command line needs a shell. |
| a quorum that returns during the fence | stay free, and say so | The fenced machine's disk is whole, and the spare's is empty. |
| replacing by hand | a file in the data folder, which a running spare notices | A socket would be a second way in. The file also tells a restarted spare what it is. |

## Keeping to two: two wrong guesses

**Turns in the roster's order are enough.** The spares that the quorum needs go at once, and the rest 2 s apart unless they have seen those arrive. `VigilTest` broke that first:
with fences that take 16 s and end together, all 8 spares went in. So a fence that outlasts a turn makes the turns begin again.

**A spare is heard within a turn.** With 21 validators, two shards and 9 machines lost, 63 cold processes ran on a machine with a load of over 100. A node took 4 to 6 s to start, and more to be heard. **Six spares went in,** which
leaves no room for any liar. Time cannot bound that, so each process now has two `Vacancies`, and after its fence a spare needs one from over two thirds of those that answer. The same day then had two spares, and seven were refused.

A grant lapses after 30 s and is not renewed for 5 minutes. So a spare that dies, or a pair of liars, holds the others up for 30 s and not for good. The price is that the bound is two in any 30 s:
spares that stay unheard for longer are followed by two more. Four liars that grant every request can also let three in, which [rule 6](spares.md#the-rules) keeps safe. `validator replace` asks for no vacancy. The seven that were refused had fenced their machines, which were silent already.
Asking before the fence would spare those, but two fences that fail would then hold both vacancies.

## What a takeover takes

Seven validators in two shards, with 400,000 accounts, 20,000 lots and 433,000 bids, on the third day of one cluster. Each process had one core of a busy machine. Three of the second shard were frozen 1 s before the close. It ran once.

| step | seconds after the close |
| --- | --- |
| the spare begins to fence | 0.72 |
| it has the fence's answer | 0.83 |
| its ports are open, with the ledger in memory | 1.04 |
| it votes | 1.30 |
| it has the shard's batches | 2.8 |
| results | 5.0 |
| it has refilled the two earlier days | 22 |

Of the 2.3 s from the loss to the vote, 1.7 are the wait before silence is believed. That could be halved, at the risk of fencing a busy machine. A real fence adds its own time. This run was made before the vacancies, which add a round trip.
The two starved, cold days above had results after 24 and 26 s. Both failed `progress` for bids that were passed over 13 s before any fault, so they show the count of spares and nothing of speed.

## The rehearsal's fence

It must not confirm what is not so, and it cannot reach another machine. The fault `fence` freezes a process for good. A kill would reset its connections, and so tell everybody sooner than a power cut does.
The spare's own host has the same schedule, and writes a file 1 s after that moment. The fencing command is `test -e` of that file, so it fails for a machine that is only slow or silenced. It takes no time, where a real one takes seconds.
The fault names validators by number, because hosts that disagreed about the log's leader would confirm the wrong machine.

The checker holds such a day to results 30 s after the close, if two spares can make the quorum. It counts the bids that were due in the gap as missed, and as no breach.

## The conditions in full

A spare runs its fence when all of these hold:

- Your process in a shard, which the spare has seen at work, answers neither it nor most of that shard.
- The shard lacks a quorum, and at least 12 of its processes answer. More than 5 minutes before a close, that must have lasted 30 s.
- It is your turn. The one or two missing validators that the quorum needs go first, in the roster's order, and each of the others 2 s later if it is still needed.

A shard lets in two such spares in any 30 s, unless liars grant more.

## Saying why

A validator's board and its metrics knew only the shards in which its own process was up, which leaves out exactly the organisations that have lost a machine. The board now asks another validator for that shard's status, and the spare exports it.
`auction results` asks two processes of each shard, and the rest only where those give cause. It does so no sooner than 3 s after the close, or 30 s with `--wait`, since 40,000 readers may all be asking.
