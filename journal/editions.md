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
Now [some days have an upgrade](test-methods.md#upgrades). They start at seed 80,000, so the days that other tests rely on stay as they were. `UpgradeDaysTest` runs twelve.
The first 160 broke no invariant. The log adopted the rules on 159, and on 111 an older auction reached its close entry after a newer one's listing.
The model of the accounts lacked the new rule for a credit beside a waiting payout, and now has both.

Three mistakes were patched in by hand, and each was caught within 15 days: a tally that always takes the new rules, credits under the wrong edition, and votes that do not wait for the last validator.
The first two were tried on a draft, which missed the third. That is why half of the days have a straggler.
These days have about twice the faults, and only about one entry in six gets a receipt, so they test the adoption better than the older tally.

## What earlier editions take

An auction of `v6` takes only entries that name their line, have a revision of at least 2^17, and have no condition. Validators refuse any other as `outdated_entry`, and vote for no batch that has one.
So liars cannot bring one into a cut, and an audit fails if it finds one there. An entry's mark is only a label, which no rule reads. Those are all the changes from `v5`, beside amendments.
An auction of `v7` is the same. That edition changes only [the rules for orders](turns-of-orders.md#what-needed-the-edition).

An auction keeps [the edition](../docs/ledger.md#editions-of-the-rules) under which it was listed, for its close and for every audit. One of `v4` or `v5` takes today's entries, and these too:

- A *plain* bid has no line and no revision. It is on the line that its slot begins with, and no sweep ends it.
- An *undated* entry has a revision from 2^16 to 2^17 - 1, so every dated one overrides it.
- A *conditional* change names the revision at which its sender saw the bid. It lapses if an entry between that revision and itself withdraws or sweeps the line, or has another mark.
  It is then `withdrawn` or `void`, and on no line.
  A *successor* is a new bid that follows a conditional withdrawal, or a change of such a bid. It lapses only for a sweep, or for an unconditional entry that is not a new price of the bid below it.

A plain bid has zeros for its line and its revision, and a book ends it only if a read has shown it. A conditional change adds 32 to its kind, and has the revision that it names in place of a set's tag. A successor adds 96.
In such an auction, a conditional change or a bid that has moved to another line frees no deposit before the close, if its account has over 1,024 entries there.
The rules give the status `void` to an entry in a form that only earlier releases took.

### Marks

Only in an auction of `v5` does a mark name a bid, on whatever line.
One key's entries on a lot are taken in the order of rule 3, lowest first, and those that lapse do nothing.

- An entry with a mark ends the earlier bids with that mark on every line of the lot, as a sweep would. Bids of one revision and tag do not end each other.
- A bid with no mark takes that of the bid which it replaces, unless it is conditional or a book's row. It ends nothing on other lines.
- A conditional withdrawal with a mark is a *withdrawal by mark*. It never lapses. If another bid stands on its line, it leaves that alone and is on no line.
- A conditional bid with a mark counts if a bid with that mark stands on its line. Otherwise it also lapses for any entry with that mark, on any line, since the revision that it names. A successor keeps its own rule.

For example, with the references `base` and `peak` as marks:

| given at | entry | line 1 then has | line 2 then has |
| --- | --- | --- | --- |
| 10:00 | `base` at 30.00 on line 1 | `base` 30.00 | |
| 10:01 | `base` at 35.00 on line 2 | | `base` 35.00 |
| 10:02 | `peak` at 20.00 on line 1 | `peak` 20.00 | `base` 35.00 |
| 10:03 | 40.00 on line 2, with no mark | `peak` 20.00 | `base` 40.00 |
| 10:04 | a withdrawal by the mark `base`, for line 1 | `peak` 20.00 | |

Release 5.0.0 gave unnamed bids a mark that begins with 3 zero bytes, which stands for no reference.

### Before lines

An auction that a release up to 3.0.0 listed keeps that release's rules, for its close and for every audit. There a change names the slot of a bid's first entry,
which its row has as `replaces`. The highest revision stands only if it is funded, and of equal ones the earliest does. An *affirmation* lets an earlier entry stand again.
`gavel.protocol.legacy.ChainStandings` has those rules in full.
Auctions that were listed before 4.0.0 hold entries of 326 bytes, which start with the byte 1, 2, or 128 and up. `gavel.protocol.legacy.OldLayout` reads those.

Such an auction takes no more entries after an upgrade, because its bids are not lines and today's programs could not change them safely. It closes at its time with every bid that had a receipt, and no suspension reaches it.
An entry that is sent there gets its receipt if it had one, and the refusal `old_auction` if it is new. For one that was on its way at the upgrade, only the result can say.

### Exports, stores and folders

A cluster file with no edition has version 1. An export has format version 1 if its log has the rules from before 5.0.0. For a lane that a release before 2.0.0 made, it has `shard-S/lane-V.B.batches` in place of the headers: a `CertifiedHeader` for each batch, whose votes the audit checks.
An export made before 1.2.0 may take its reserves, and an early cut, on trust from its checkpoint. The report says so, and a fresh export checks them.

- In an auction that was listed before the upgrade to 2.0.0, a wrong blind shows only after the unlock. If the quorum is lost
  just then, an observer of the traffic can compute some bids before the rest. The set of bids is fixed by then, and nothing is published.

A power cut could leave a hole in a store of version 1, so after that upgrade a process reads its old auctions through once, and counts as refilling until it has fetched what it lacks.

A trader's `bids/ID/N.bids` has what releases before 4.0.0 stored. It is read and never written. If it is lost, those bids are only counted, and not listed. So are those that another folder sealed before 4.0.0.
Releases 4.0.0 to 5.0.0 also stored entries in an outage, with no true date. A further bid that they held back is listed as `excluded`, and is never sent. Any other is `unconfirmed` until it is resent, and may lose to an earlier instruction.
While such an entry is not what stands, `bid list` names it and exits with 1. That ends with the folder's next instruction for its lot.

Old blocks keep their meaning, and lead to the checkpoints that they always had. But [the forms of order](finer-rules.md#orders-of-earlier-releases) that a later release has replaced may enter no new block.
Under `v4`, the second of two crossed revocations ends both keys even if it has the earlier date. From `v5` on that one is only `too_old`, since its holders would have kept the first out, so too few held it for a promise.
