# The finer rules of the protocol

[The architecture](../docs/architecture.md) once stated every rule, and a newcomer could not find the design among them. It now keeps the rules that explain the design.
The finer ones are here as they stood in 4.0.0, with their reasons, for whoever changes that code.

## The book

| entry | funds | [room](../docs/sizing.md#room-for-each-account) |
| --- | --- | --- |
| a bid, or a change of one | What it adds to its line's deposit must be free. So a price can be lowered even when the account is overdrawn. | what is kept for the account's allowance, and then common room |
| a withdrawal of a bid that stands | It needs none. | what is kept for withdrawals |
| a *guard*, which withdraws a line that shows no bid, in case one is on its way | It needs none. | common room, and then 16 more at each validator |

The book counts by key and not by account. When the exchange revokes a key, validators refuse its entries and begin to ask the book
about the new key, which has used no funds, room or limit. A validator that logs the order late may still take an entry of the old key.
That does no harm, because the tally voids them all. An entry that is already overridden needs no funds.

## Ticks, votes and acks

An owner does not wait for the votes on its earlier batches. A process votes for a batch only if it holds those below, down to one with a certificate. It checks the entries' signatures later, or
takes the word of 2q-n others. A batch is firm once a certified header records it or the cut has it, and only firm batches get share work. In the last 5 s of bidding that work leaves a sixth
of its cores idle, and stops if receipts are slow or few validators are left.

While waves follow each other without a break, heartbeats, questions and routine timers wait for the next tick, which saves packets and wakings (`Thrift`).

After a record, a process acks the first aim that the record meets, or the record itself if it cannot. The final stamp is usually about 10 ms earlier than the receipt's.

Acks are not stored. A process that is asked for an old receipt asks its peers to ack again, which needs a quorum. If the owner stopped before the
batch had a record, their acks may differ. They then also ack the stamp of the lane's tip, whose earliest certificate the asker hands round.

## Slow receipts

| state | when | new entries | clients that already wait |
| --- | --- | --- | --- |
| flowing | neither of the others holds | are taken | get their receipts |
| stalled | its oldest batch has waited twice as long as usual, and at least 600 ms | wait in [the queue](../docs/architecture.md#an-overload), and are refused as `busy` if that batch has waited 5 s | wait on, since they would wait for the same batch anywhere |
| cut off | no quorum is alive, or a batch is out and q peers have been silent for twice the usual wait, and at least 160 ms | are refused as `no_quorum` | are answered `Pending`, and ask elsewhere |

The silence may be twice as long once the batch has a certificate, because a quiet auction then has nothing to say. Until the
lane's first receipt, four of the process's own syncs are added to it. It does not count just after the process itself has stood
still, when its peers' messages are merely unread.

A copy waits 1.5 times the usual wait for another lane's receipt, before it enters this lane. It does not wait for an uncertified
batch if the close is nearer than that, or for an owner that has been silent for 80 ms.

## An overload

A lane whose queue is over 200 ms old tells the others so in each tick. The shard's *front* is the oldest of those queues, leaving out n-q, so
that liars and slow machines cannot hold it back. A lane takes nothing that came over 200 ms after the front. One that is 400 ms behind it passes
its oldest entries to another validator, and gives their clients that lane's receipts.

An account with over 64 entries waiting keeps its places too, but gets at most one for every three of the lighter accounts'. All such accounts together
get at most three quarters. Beyond that they take turns, so a flood waits mostly for itself.

## The close

A sealed process waits a moment for the votes that are on their way. After its report it acks nothing until the cut is logged, and then only final stamps. About five processes make a cut at once, and the
rest only if no cut comes of that. Liars can make a report rest on thousands of certificates. Each process then gets those from the report's sender, and the cut comes with the signatures of 2q-n that have.
If a client gets no receipt at all, its bid's row in the result serves as one.

## An auction in the log

| stage | from the block in which |
| --- | --- |
| open | it is listed |
| closed (the *close entry*) | every shard has a cut, and no other auction is closed and unsettled. Funds are fixed here |
| unlocked | it is closed, and every shard's hold is logged. The blinds are fixed here |
| settled | its certified result is logged, with each shard's certificate that the rows are on disk |
| cancelled | the exchange cancels it while it is open |

A cut is logged with its shard's [attestation](../docs/architecture.md#the-close), and a blind with [its proof](../docs/cryptography.md#a-blind-is-proved-when-it-is-logged).
The first valid cut of each shard and the first valid blind of each validator stand. Auctions are opened one after another, by their closes and then
in the order listed: validators vote for no cut that could bring a close entry out of turn.

## Agreement

The leader of view v is validator v mod n + 1. A lock binds only a validator that has the block's body.

A command goes straight to the leader, so it is committed everywhere after four message delays and two fsyncs. If it has to
wait, it goes to every validator. Every process of a shard has its own copy of that shard's cut and hold, so only about five
validators pass another shard's to the leader at once. Copies that have to wait, and settlements, are only offered, and fetched
by whoever lacks one. Away from a close, an idle
log sends nothing, and relies on the shard's heartbeats.

A validator wishes for the next view whose leader it hears, and q wishes move the view. It wishes in three cases:

- The leader has gone silent. Any number of dead leaders in a row cost one change.
- A command or a lock has waited [too long](../docs/limits.md#timers). The wait doubles only after many views with no commit, and
  halves again with each quick one.
- A returning validator leads, or is needed for a quorum.

A new leader waits briefly for its live peers' locks, and proposes the latest again. No other timer is on the path of a block.

The log is *hurried* around a close, and whenever a cut or a hold is waiting. Each validator then probes all the others, and takes
the round trip to be the time in which q of them answer, with one sync of its own disk. The waits above shrink to a few such round
trips, and a validator that answers well behind q others is passed over as leader. At a round trip of 20 ms, a leader that stalls
costs about 0.2 s.

A returning validator asks for a later view by telling its peers where it abstains, and they grant one only when they need its vote.

## Urgent orders

| while it holds | it prepares no block with |
| --- | --- |
| a cancellation | a cut of that auction, or a settlement, since either could bring the close entry |
| any of the others | a cut of an auction that closes after the order's date |
| any of them | another order on its topic, unless that is urgent too and no younger. So a repeat from after the close cannot take the place of an attempt from before it |

The exception is a block that it is locked on, which may be committed elsewhere. It tells the exchange that it holds an order only if it has
prepared no such block before. So n-q+1 honest holders (8) leave too few to lock one, and q holders (14) include that many honest ones.

An urgent order that validators already hold goes ahead of a drop. The client repeats each revocation that has taken effect, so that no earlier attempt can cross one that was confirmed.
An order signed before the block of one that the ledger has forgotten is refused.

## Other shards

The shards form a tree, with the first at the top and up to six below each. A process sends each block to its own validator's
processes in the shards below, and they tell their shards. Any two quorums share an honest validator, so blocks reach a shard
whichever 7 processes are down in each. A shard whose parent is down altogether fetches them from the first, a second later.

Tallies go up the same tree, and each shard certifies its own merged with those below. The result comes down it. So no process
handles more than six other shards' megabytes. The first shard still checks three certificates for each shard: its cut, its hold
and its word that the rows are stored. Commands go straight to the validator's own process in the first shard, and to the others
there in turn if that fails.

## Checkpoints

After a settlement, every process writes a snapshot of the ledger and the first shard certifies its root. If the next
auction closes in the same block, the checkpoint waits for that one's settlement.

The *base* is the checkpoint before the latest settlement. A restart loads it and replays the blocks since. Of a
settled auction only a short summary stays in memory, except for the latest. A peer that lags fetches up to 64 blocks
or 4 MB at a time. One with an empty disk, or 1,024 blocks behind the base, takes a certified snapshot once 2q-n peers
offer one (or any peer, after 3 s with no block). It can vote from then on. In the background it fetches the blocks that
it skipped and computes their checkpoints again, because audits need them. No snapshot is loaded unless each of its listings hashes to
its auction's id.

## Reads

A read of auctions or accounts reflects every order that was confirmed before it, whoever gave the order. Before it
answers, a process asks its peers for the highest block that they have committed or are locked on, and waits until it has
applied what q of them say. Reads that keep coming share one question every 40 ms. A process of another shard has one of the first do this
for it. One that cannot catch up in 5 s answers 503, and so does one with 16,384 reads waiting.

A process that hears no quorum waits a second, and then answers from the log as it has it, with the header
`gavel-without-quorum`. By then a client has asked others, so it takes such answers only if it cannot reach 2q-n validators
that hear a quorum. The commands that show auctions, balances or payouts then say so and exit with 3.

## Coming back

A returning process asks about one auction at a time. If liars have swollen an auction's lanes past a message, it asks for a few owners' at a time.

Refilling (`core.refill`) runs in the background. The process fetches the batches that it has taken over, from the top of each
lane down by hash. It also fetches the log's history, and opens each missing settled auction again, so it trusts no peer. It opens
one at a time, and beside open auctions one owner's lanes at a time. A process that a settlement overtook does the same. Only the
listing and the result are copied of an auction that is [left to the archives](../docs/storage.md#archives).

Two kinds of batch have no cut to go by. One that a peer remembers only as promised is owed until it comes, or until q-1 peers that know the
new boot lack it. Of a cancelled auction, the process copies all that lies under the highest certificates of q-1 peers.

Batches, blocks, snapshots, tallies and results all come through `core.fetch.Fetcher`. It asks one peer, waits, asks the next, and takes the first reply that verifies,
however late that comes. While honest peers' bulk links are behind, which it learns from an echo that queues with the reply, it waits that much longer.

## Connections

A link's connection on which nothing arrives is replaced. A receiver that has no room stops reading but keeps saying that it is there, so back-pressure closes nothing.
A message of over 2 MiB goes with the bulk, and only one such is in the heap at a time.

A new connection always gets in. When a process is full, it closes the oldest stranger at the address that has the most strangers.
An IPv6 address counts by its first 64 bits. Being idle counts against nobody. Clients get the heap that the auctions leave, so there are fewer places as a shard fills.

A connection stops being a stranger when it [proves an account](../docs/wire-format.md#requests) or gets a receipt. Such connections may
fill three quarters of the places. Past that, those with only a receipt become strangers again first, and then those of the account
that has the most. They have the same share of the memory for requests and replies: while strangers hold over a quarter of it, only strangers give way.

The Java client speaks [frames](../docs/wire-format.md#frames), and browsers and other programs speak HTTP. Both reach the same routes.

| thread | carries |
| --- | --- |
| the strangers' thread, at low priority | every TLS handshake, and the frames of strangers. A connection's first 4 KiB go ahead of older connections' traffic. While receipts are slow, it rests between handshakes |
| the bids' threads | the frames of connections that are no longer strangers |
| the HTTP threads | every HTTP connection, from the end of its handshake. Strangers take turns of 0.5 ms there, and a known connection goes between any two |

Bids go ahead of reads. Every queue but [the lane's](../docs/architecture.md#an-overload) serves its senders in rotation, and a full queue refuses only those that have more than an equal
part waiting. Shares, rows and exports are read by threads of their own, at low priority, and around a close strangers get
only a small part of those.

## The store

A kill can leave a file's draft, `.gavel….tmp`, which the repeat of the command deletes. After damage to an outbox, `bid again` needs `--allow unread`.

A data folder's *genesis* marks it as new, and so as having lost nothing. The ceremony gives one to shard 0 as it makes the key. Any other
genesis may be of a lost disk, so it counts only once all the shard's other processes have said that none has ever started. An empty
file `keys/begun-…` records that a shard has had one, and it gets no second. Nor does a store that has run, or is damaged.

If an earlier ceremony for an epoch has taken the name `epoch-N`, the store is `epoch-N-ID`. Values of 2 KiB or more go to blob files, which compaction does not rewrite.

For each lane a process stores the batches, and only those certificates that its votes and acks still rest on. It stores no acks.
It also stores how far it has found each lane's signatures good, so that a restart does not check them again. The headers of older batches are
stored a second time, 32 together. A start reads those and each lane's last batches, and the process then votes. Workers read the other entries afterwards,
to count the deposits and to rebuild the tables of the opening and the tally.

The core queues its writes, and one thread commits all that are waiting with one sync, up to 4 MiB at a time. The queue holds at
most a sixteenth of the heap (16 to 128 MiB); past that, the core waits for the disk.

The log's writes and RocksDB's tables go past the page cache where the file system allows. Each commit stores the place of the next along with its keys, and a start replays from the place that the tables name.
`writes.synced` counts the synced commits, and a start that finds fewer logs an error. After a power cut that count may be about 30 s stale. A `MANIFEST` that has lost more of its end than the log can replace
is treated as an old disk, and a blob file that was left unfinished is deleted at the next start. An idle process syncs a write every 2 s, to notice a hung disk.

`archive` moves what is still wanted of the segments into RocksDB, and deletes each before it copies the next. It takes a settled auction only if the store has all of it, and the file then replaces an earlier one of the same auction and owner.
A cancelled auction's new file also has all that the earlier one had. Until the search for version 1's holes has ended, `archive` reads an auction through first. `unarchive` always does, and a hole that it finds is filled after the next start.

A running process lends its store to these commands through `socket` in the store's folder, so it needs no right to the archives itself.
It refuses them if its disk could fill up.

In an auction that an earlier release left open, validators propose nothing and vote for nothing, so a liar cannot add an entry. A process says `not_ready` there until it holds all that a quorum could have voted for.
In the same way no honest process votes for a batch with a retired form, so `outdated_entry` is final even against liars.

A new disk does not later copy a settled auction that it has left to the archives. It keeps asking for a cancelled one, and copies it once 13 peers can give it. With fewer than 7 archives and too few peers up, it waits and is not ready.
After an upgrade from 2.0.0 or earlier, each process copies what any peer has of the auctions that were cancelled before.
A peer that comes up later makes it unready until that is done, or for 30 s for each such auction if the peer does not answer.

| auction | left to the archives once |
| --- | --- |
| settled | 13 peers have archived it. Or 7 have, 13 say that they cannot give it, and none does |
| cancelled | 8 peers have archived it. Or for 30 s, 7 have and too few have kept it, or 13 lack one of its batches |

## Orders' topics

| instruction | topic |
| --- | --- |
| allow | the allowances |
| credit, pay out | the reference |
| enrol | the set of accounts |
| suspend or readmit | the account's standing |
| change key, revoke | the account's key |
| list | the auction's name |
| cancel | the auction's id |
| withdraw lots | the auction's id and those lots |
| hand over | the one handover |
| inherit | the page |
| recall | the one recall |

Before it signs, the client reads the log's height from 2q-n validators that hear a quorum, and signs that height with the instruction. Clocks then play no part in which order came first.
If no quorum answers within 2 s, an [urgent order](../docs/architecture.md#urgent-orders) signs the height of the latest commit that any validator can show.
When `list` or `postpone` refuses by itself, as for a close that has passed, it first logs a *drop* on its topics, so that the refusal ends earlier attempts too.

Two revocations of one account may name different keys, and each be signed before the other was logged. Either may be meant to revoke the other's key, so the second to be logged revokes the first one's and admits none.
Its outcome is `crossed`, and the account cannot bid until a further revocation gives it a key.

## Orders of earlier releases

A handover by a release up to 2.0.0 passed on no names. A ledger that may lack some lists nothing until a *recall* order has given them. The exchange's
client reads the predecessor's from the blocks that brought its state, which is all that a second cluster needs. For a later one,
[the exchange gives the rest](../docs/exchange.md#after-a-handover).

| retired form | written by | what differs |
| --- | --- | --- |
| `order_v1` | up to 2.0.0 | it overtakes no other order. Topics and snapshots of version 3 start at the first later order |
| an order with no height | clients up to 2.0.0 | dates alone say which of two was signed first |
| `list_auction_v1` | up to 3.0.0 | the auction keeps its release's rules, and its bids are not lines. Snapshots of version 5 have the height of the first later listing |
| `suspend_v1` | up to 3.0.0 | it reaches only later listings |
| `recall_v1` | 3.0.0 | it gives names only to a ledger that has none |
