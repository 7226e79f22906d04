# Editions of the rules

5.0.0 changes rules of the ledger and of the tally. Validators upgrade one at a time during bidding, old logs must replay to their checkpoints, and old exports must audit.
So the rules change at one block, `AdoptRules`. A ledger's edition is that of its roster until then, and an auction keeps the one of its listing.

## When

4.0.0 cannot decode that block, so nothing may enter the log before the cluster is ready. Readiness travels beside it, in a message that goes only to peers with protocol 6.

| option | why not, or why |
| --- | --- |
| an order of the exchange | a step that someone must remember, and the exchange cannot see all processes |
| voters refuse the block until they find the cluster ready | whether a block is valid would depend on who looks, and a lock could hold up the log |
| the signatures of all 21 | one liar or one lost validator would keep the old bugs for good |
| the signatures of 14 or 15 | six liars could cut off honest validators in the middle of a rolling upgrade, and then fall silent |
| **14 votes, each given once all 21 are ready, or a week after 15 are** | built |

No rule has both properties without a clock. Six liars that claim 4.0.0 beside 15 honest upgraded validators look just like six honest ones on 4.0.0 beside 9 honest and 6 lying "upgraded" ones.
The first case must go ahead some day, so the second does too. After the week, results there need the liars' help until the six upgrade. Nothing is lost: a process on 4.0.0 stops before the block and [counts as down](bugs/left-behind-validator-counts-as-ready.md).
Seven validators that lag are waited for without end. The week's start is on disk, and one wrong clock gives only one vote.

A new cluster's roster names the edition, and its id covers that. Its ceremony needs every member to read the roster, so all are on 5.0.0.
Adopting at the first start was rejected: the first listing would race the block, and a validator that is down would delay it.

## Handovers

A new roster has a field that 4.0.0 cannot decode, and the handover is how a lost validator is replaced. So that order does not wait for the block.
It is taken once a quorum has upgraded and fewer than 7 live validators have not, since 7 would make the client believe that it was malformed.
Liars could feign the upgrade and stall that order until the rest upgrade. A successor whose roster 4.0.0 made [must adopt the rules first](bugs/handover-to-unupgraded-heir.md).

## Clients

| option | why not, or why |
| --- | --- |
| the edition in the listing, so that the id proves it | the exchange would have to choose it. A repeated `list` would get another id across the change, and could list a cancelled auction again |
| the edition in the listing's outcome, so that a commit proves it | 4.0.0's exchange could not read the outcome of an order that took effect, and no trader fetches that commit |
| **the edition in `AuctionInfo`** | built. It rests on the same 7 validators as the auction's id, and never changes, so a stale answer is as good. An audit proves it from the log |

A client names its edition in the query. One that names none gets auctions without the field, so it goes on in the older ones, and gets 426 for entries or blocks that it would misread.
Its entries are still taken, and the bid path is unchanged.

## Tried

`AdoptionTest` has liars, restarts, the week, snapshots and handovers, and `RollingUpgradeTest` the real links. Four validators in two shards were also upgraded from 4.0.0's own processes, one process at a time, while 4.0.0's command changed a bid.
With seven of eight upgraded, and with the eighth stopped, the rules stayed. They changed within 5 s of its start. The old command went on in the open auction, was told to upgrade in the new one, and its export of an earlier one passed the new audit.
A process that went back to 4.0.0 with an empty disk stayed unready while the others settled an auction, and caught up once it was upgraded.

## In the simulator

A second reader saw that every simulated roster named the newest edition, so neither the older rules nor the adoption met a simulated fault.
Now [some days have an upgrade](../docs/simulator.md#upgrades). They start at seed 80,000, so the days that other tests rely on stay as they were. `UpgradeDaysTest` runs twelve.
The first 160 broke no invariant. The log adopted the rules on 159, and on 111 an older auction reached its close entry after a newer one's listing.
The model of the accounts lacked the new rule for a credit beside a waiting payout, and now has both.

Three mistakes were patched in by hand, and each was caught within 15 days: a tally that always takes the new rules, credits under the wrong edition, and votes that do not wait for the last validator.
The first two were tried on a draft, which missed the third. That is why half of the days have a straggler.
These days have about twice the faults, and only about one entry in six gets a receipt, so they test the adoption better than the older tally.
