# Placements

## The problem

The shard count was part of the roster, and so of the cluster's id. Adding a shard took a key ceremony among 21 organisations, new data folders and a handover, after which old auctions needed the old cluster.
A busy account could not be moved at all. On the tenfold day the busiest of 40 shards has 1.19 times the mean, and every lot waits for it.

Nothing in the key or the ledger depends on the count. Every process has its validator's one key share and all accounts, and bids are stored by auction. So between auctions a shard holds nothing that another would need.

## Who used the count and the hash

| user | needs | now takes it from |
| --- | --- | --- |
| the close entry, the unlock, the tally's tree, clearing, awards, room, heads, the search for a slot, curtailments | the auction's | `Auction.cluster()`, or `Placements.of` once it has ended |
| admission, standings, allowances, a page of balances | the account's shard | the ledger's rows, which an order makes anew |
| the log's links, the gossip of moves, the peers' handshake, the board's relay, spares | the present one, and addresses | `Placements.present()` |
| refilling and archiving | whether this shard had a part | `Placements.involves` |
| a trader's slots, searches, wins and rows | the auction's, also offline | `AuctionInfo.placement`, and a small file in the folder |
| rolls, watches and balances | the present one | the schedule, or the reply itself |
| an export and its audit | the auction's | the replayed log |
| rehearsals' plans and load hosts | the roster's | unchanged, since they order no placement |

`Cluster.under(placement)` is the same cluster, with the same id, whose `shards()`, `shardOf()` and addresses are the placement's. So most users changed only where they get their `Cluster`.

## Choices

**Where an auction names its placement.** The listing was the first thought, since the id would then hash it. But the exchange would have to know the placement to make an id, and the id is needed to seal the reserves.
And it buys nothing. A false placement from seven liars only gets a bid refused as `wrong_shard`, because validators go by their own ledger, and a bid in the wrong shard gets no shares. So the ledger notes the placement by height,
as it does the edition. `AuctionInfo` and the roll's schedule carry its hash, in a field that takes no bytes under the roster's.

**What a client fetches.** The whole placement, once, from any one validator, checked by the hash. A Merkle proof for one account would be smaller, but the tenfold day needs 57 pins of 12 bytes.
Pins have the name's hash, since the list of accounts is not public.

**New shards' addresses are in the placement, and not in moves.** A move counts once peers that have disks have heard it, and a new shard has none. Signing one without that step would let any start supersede a running machine.
With addresses in the order, administrators consent to them, and a new shard begins exactly as one of the roster does. It can do so before the order, so the exchange checks that it has a quorum before any lot depends on it.

**Shrinking.** The ledger cannot know what is archived, so consent carries that: `validator accept` asks its own process. An auction could still be listed between consent and order. So a placement counts the auctions so far,
and one that removes shards is refused if there are more. Pins and growth ignore that count, or consent would lapse each day. The first shard sends a removed one nothing unasked, so it can be switched off, or started later to serve an export.

## What nearly went wrong

These were found by reading, before any test ran. All but the last come from a shard that is removed and added again.

- Its new processes have empty disks, and replay a log in which their shard had auctions. They would make empty cuts for those, could call a receipted bid late, and would try to refill for ever. So each added shard has `since`, and takes no part in earlier auctions.
  That is in the cluster file too, because liars can feed a new process an old part of the log.
- Its former processes may still run, with the same keys and boot numbers. Each now stops when its ledger shows the new shard, which is before it can see a later listing. `accept` also refuses while the administrator's own answers.
- A move in the former shard would have routed peers away from the new one, which could then never begin. A move in an added shard now signs `since`.
- A roll covers an auction that has just settled. An account that had moved in would have been shown a signed, empty list of its entries there.

The test found one more, which was older than this work. A shard with no log is offered a snapshot by its own validator's first process, and asked that for a page only once. After that it asked its peers, which had none either.
So one lost page stranded it for good. A repeated offer from its own validator now renews the question. The simulator had missed that in 60 days, since it takes two settled auctions before the order for a snapshot to be offered.

## What pins gain

Counted with `benchmarks/PinGain.java` on `workload --scale 10`, for 41 shards of which 40 have accounts. The pins were chosen on seed 1. The figures are the busiest shard's bids, and their ratio to the mean.

| day | by hash | with 57 pins |
| --- | --- | --- |
| seed 1 | 446,537 (1.191) | 378,728 (1.010) |
| seed 2 | 439,749 (1.173) | 386,203 (1.030) |
| seed 1, each account times a lognormal of spread 0.2, three draws | 1.252; 1.148; 1.187 | 1.075; 1.031; 1.022 |
| the same with spread 0.5 | 1.128; 1.166; 1.254 | 1.052; 1.091; 1.089 |

So the busiest shard has 10 to 15% fewer bids, and 6 to 13% if volumes swing widely. The guess had been 4,000 pins, the busiest accounts dealt out in turn. Moving only from the busiest shard to the idlest needs 57.
The floor is 1.0, and the busiest account has a fifth of a shard, so none needs splitting. No day has been timed with pins.

## What it costs

A cluster that never gives the order stores and sends the same bytes. A ledger keeps one more map entry for each auction, and a `Trader` looks for one file when it starts.
`exchange ready`, `allow`, `cancel` and `postpone` make one more small read.

After an order, a client's first read takes one more request for the placement, and one more roll if its account has moved. A folder keeps the answer.
If its shard is gone and switched off, that first roll has to time out, which takes up to 9 s once.

## What the ledger checks

A placement has the next number, and so can act only once. One that removes shards also counts the auctions so far, since the consent was given with just those archived.
The ledger keeps every placement, and an auction is under the one at its listing.

A handover needs a roster whose epoch is one higher, and whose fingerprint covers the old cluster as its predecessor. Each new validator checks the old cluster's certificate on the checkpoint, and that it names the new cluster.

## Checks

`PlacementTest` takes real processes from 1 shard to 3, to 2 and to 3 again, with traders that keep the first cluster file. It postpones an auction across the first change, and audits the days before the last as one chain.
`placement.test.ts` does the growth for the TypeScript client. Adding a shard again is not in the simulator.

Only 723 simulated days with a placement have run on the final code: seeds 70,000 to 70,015 and 70,100 to 70,806. All held, and thousands more are owed. Earlier runs found two faults of the simulator itself.
Its watcher threw when a liar named an auction that its shard lacked, and its administrator could not verify moves in an added shard. Three planted bugs show that the checks can fail.
