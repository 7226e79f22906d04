# The finer rules of room

[Sizing](../docs/sizing.md) says what an operator must plan for. These are the exact shares in 4.0.0, and [Room](room.md) has the reasons for them.

## A shard

Entries that wait for their check or their shares could all be left for after the close, so a shard takes only as many as its quickest quorum can open in 20 s.
Each process counts 20,000 a second for each core that it can get, or half as many without AVX-512. On four cores that makes 1,600,000.
Each validator has an equal part. Past it, an honest one answers `busy`, and a dishonest one soon gets no votes, until the opening catches up.

A process needs a heap of 2,800 MiB for a full shard. With less it takes one entry for each 300 bytes past its first 200 MiB, and votes
for no more. If a quorum of its peers take more without it, it soon stops fetching those, and is `short of memory`. Health, `doctor` and
`exchange ready` then count it as down until those auctions end. Their listings can fill its heap in the same way, and so can
what it stored with a larger heap, of which it reads only what fits. It still helps to open an auction
whose bids it holds, and its peers count it as voting meanwhile.

A process that refills a settled auction beside open ones takes one validator's lanes at a time, which is slower. In a cluster of fewer than 13
that can wait until the open auctions leave room.

## An account

Validators learn of each other's bids a moment late, so bids that arrive together can pass an account's allowance. That takes no room that is kept for another account.

Each validator shares out its own lanes by one rule. An entry takes the room that is kept for its account, and past that it takes common room.

| room | how much |
| --- | --- |
| kept for withdrawals | Any 14 validators together keep room to withdraw each of the account's bids, however full the shard is. |
| kept for bids | Any 14 together keep room for an allowance that the exchange has set. If a shard's allowances add up to more than 4,000,000, the same part of each is kept. |
| common | An account may have a third of what is still free. Of the lanes' last ninth it may have only a 500th. |
| common, for changes | Past that, changes that add no deposit share a 16th of the lanes in the same parts. That is 75,000 in files for one account with 7 validators down. A shard that is full of bids takes 135,000 in all. |

A validator that has no more for an account answers `no_room`, and the client tries the others. When a quorum has said so, the trader is told.
Unsettled auctions share the room. An account pays for the copies that it sends to several validators, and never for those that a validator makes.
Room is counted by key, so the key that replaces a stolen one begins afresh.

With no allowance set, the common room carries a standard day with 7 validators down. A 280th of the lanes is an account's *portion*, which is 32,000 bids in files.
All accounts together may take a quarter of the lanes beyond their portions, and up to three fifths if they are fewer than a hundred. The last 6% are for those with under eight portions.
In the last 12%, and once those with over a 500th each have a quarter together, one goes on only as far as its funds back it: 200 entries for each
multiple of the median account's funds, or an equal part of the shard if that is more. Deposits play no part.

A hundred greedy accounts with ordinary funds therefore cost a standard day nothing. A hundred very rich ones look just like its busiest traders. They can hold the
busiest three to about 21,000 single bids each, or the busiest 17 to 15,000 if six validators are gone. Fifteen desks that each send 200,000 can do the same.
So give an allowance to every trader that must be sure of more.

Batches take room too. In a full shard, a 32nd of the limit pays for the batches of kept entries, which is 30,000 withdrawals sent one at a time with 7 validators
down. After that a batch comes out of its account's kept room, which is sure to suffice only for files of 100 rows or more.

## Lots

The first 56,250 lots of all unsettled auctions take no room, or a 160th of a smaller heap's limit. Each further lot counts as five entries.
A listing of those is taken only if a quorum of the first shard would still have room to withdraw every entry that it holds. Otherwise it is
answered `no_room` and stays out of the log, so a later listing cannot take the room that withdrawals need. A postponement is always taken, unless its
room is gone between its two orders: to a new listing, or to bids that take a sixteenth of the limit. With smaller heaps and other auctions open it may add only a 160th of the limit, and `postpone` refuses more before it cancels anything.
