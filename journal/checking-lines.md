# Rehearsing and simulating bids as lines

## The problem

The validators' tally and every client now share one function for what stands on a line. A mistake in it would be the same
everywhere, so no comparison between them could show it. The rehearsals had a second gap: they sealed plain bids, which traders'
commands no longer send, and they never read.

## Two models that share no rule with the tally

The record's checker (`AccountModel`) and the simulator (`NaiveTally`, `Books`) sort each line afresh and take its top. They were
written from the rules in words. The simulator takes each entry's line and revision from its own cast, and not from the
product's parser. Both models got shorter, because no status depends any more on the order in which changes arrive.

The first 40 days differed from the validators in one place: a key that is both revoked and suspended. The rules named no
winner, the model said `suspended`, and the tally says `revoked`. The model now follows the tally. It also follows the ledger in
one more point: the cut of an auction that was then cancelled does not stop a later bar, because such an auction opens nothing.

Two invariants repeat what the model implies: a confirmed value holds, and a barred key wins nothing. They are checked first, and
against the receipts. A rule that was wrong in both the model and the tally would still break them.

## Workloads

| choice | why |
| --- | --- |
| a row with no `line` takes the negative of its row number | a file's numbers start at 1, so nothing collides, and no second pass over 1.5 million rows is needed |
| a revision is the time at which the row falls due, raised above its line's last | it is what a trader's would be. The row number alone needs no table, but is no date |
| `replaces` and `withdraws` are refused | they could move a bid to another lot, which a line cannot. Ignored like other unknown columns, they would silently turn changes into new bids |
| a generated account has funds for each line once | before, it had funds for every row, so a validator that charged a change twice would have passed |

A copied row used to need an invented slot in its header to differ from a resend. A header now has random bytes, so that went.

## Reads

Making a row wait for its first read would be truer to a command. But the replay is open loop, and the rush wait would no longer
compare with earlier runs. So the read and the row start together, and the two waits are reported apart.

A real folder names the entries that it has just sent, so validators need not send them back. A rehearsal that did the same could
not tell a complete answer from an empty one. It names only what earlier reads have shown, which costs each validator that is
asked one more entry for each bid.

The simulator cannot run the route that answers a read, which is part of the node. It asks every honest core for what the route
would be given, and counts those that lack an entry with a receipt. So it judges all quorums at once, and not one that was drawn.

## Keeping the faults in reach

- A voter refuses a whole batch that holds a retired form, which ends the liar's lane. Given such entries like any others, most
  of those lanes would end early and smuggle nothing more. So a liar gets one retired entry for each shard, in the last second.
- The cuts of two auctions with one close are logged moments apart, and a bar at a random time would seldom fall between them. So a
  quarter of the bars are signed in time and kept back until the first cut.

## What was run

Seeds 41 to 464 and 41,000,001 to 41,001,409 held every invariant: 1,833 days, 182 of them at 14 of 21 and 536 with several shards.
Twelve bugs were planted in the order of a line, ties, funds, retired forms, reads and bars, and each is caught within the first 30 seeds.
