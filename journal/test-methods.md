# What the simulator and the rehearsals do, exactly

The manual says how to use [the simulator](../docs/simulator.md) and [the rehearsals](../docs/rehearsal.md). To judge what a pass or a figure proves, one needs more than that.
This is their method as it stood in 4.0.0.

## A simulated day

| | |
| --- | --- |
| Size | Every tenth seed is 14 of 21. The rest are 2 of 3, 3 of 4, 3 of 5, 4 of 5, 4 of 6, 5 of 7 or 6 of 9. About three days in ten have 2 to 4 shards, and a few have 12 |
| Auctions | One to three, closing together or seconds apart. The first has 100 to 140 entries, nearly all sent in the last 1.8 s. Some are cancelled around their close. Those of seeds that end in 84 to 93 are confidential |
| Bids | On numbered and hashed lines, and plain bids. They tie, are resent, come late, and overspend |
| Changes | A third of the entries withdraw a line, repeat its price or give a new one. Their revisions are higher, lower or equal, and entries are sent in any order, so a first bid often arrives after its change |
| Flawed entries | Broken signatures, unopenable bodies, amounts over the deposit, wrong keys and shards, ciphertexts or whole entries copied from another slot or auction, and the affirmations and undated changes of releases before 4.0.0 |
| Orders | Key changes, readmissions, credits and payouts, around the listings and the close |
| Bars | Up to two revocations or suspensions for each auction: before its close, just after, or signed in time and kept back until a cut is logged. One trader bids with both its old and its new keys |
| Thresholds | Six days in ten change the sizes and times at which the core changes how it works. Sizes are drawn from 1 to 24, and a tick's times from 1 ms to four times the standard |
| The end | The faults stop for exactly q honest processes of each shard, or for more. Liars run on. One day in four then runs another auction on that quorum, with up to six bids that must each get a receipt in time |

| mark | share of days |
| --- | --- |
| gave word, asked for word, awaited word | 4 or 5 in 10 each |
| trusted signatures | half |
| trusted amounts | nearly all |
| acked an aim, receipts for its own lane, receipts for another lane | nearly all |
| proposed a copy, receipts from the cut | 2 in 3 each |
| filled a batch, paused checks, filled a queue | 2 to 4 in 10 each |

## Simulated faults

All day, messages are encoded, lost (up to 20%), repeated, reordered and delayed by up to 3 s, and syncs and worker jobs
take as uneven a time. On half the days a read does not see an unsynced write. Each event keeps the core's thread busy,
for up to 0.15 ms by the day, and for up to 16 times that as it sends, writes and reads the clock. Other events queue behind it.

| fault | effect |
| --- | --- |
| crash, power cut | Some processes, or all, stop and keep only a prefix of their unsynced writes |
| pause, stutter | They stand still, or run a tenth of the time |
| partition | Both ways or one. What it stops is lost, or delivered when it ends |
| censor | Only some steps of a protocol are stopped, such as the second round of votes on a block |
| wipe, roll back, replace all disks | An empty or an old disk. The next goes as soon as liars and unrefilled disks are fewer than 2q-n-1 |
| fill disk | No sync ends until a restart |
| skew, set back | Some clocks jump by up to 90 s either way, or all go back together |

A fault strikes at a set time near a close, or as an ambush: on the sender of the n-th receipt, or of the n-th message of
one kind, in the instant after it is sent. On a day of *amnesia*, honest processes lose their disks in turn just after
their ticks, as fast as the fault model allows, and may come back with their clocks behind.

In the simulator a liar also runs a lane that takes entries unchecked and holds its certificates back. Near the close it proposes an entry of a retired form there. A rehearsal's
[`false_word`](../docs/rehearsal.md#faults) uses that lane, and the scheme of that name. One liar in four is
twinned: two processes with one identity, each in touch with some of the others.

## The invariants

| invariant | what must hold |
| --- | --- |
| `one-certificate-per-place` | No two batches at one place in a lane have the votes for a certificate, collected or not, with every liar counted for both |
| `certified-stays-stored` | When a lost disk is called refilled, at most n-q sound disks lack any batch that has the votes for a certificate |
| `receipts-are-revealed` | Each receipt's entry is in the cut, at its rank or earlier. So is every batch that has the acks for a receipt or could be firm, in every cut that is attested and under every quorum of reports, with every liar counted for both |
| `revealed-was-certified-in-time` | Each batch under a report or a cut reached a quorum, who voted for it before their clocks passed the close and before they reported. No stamp is earlier than every honest vote |
| `stamps-follow-honest-clocks` | No honest validator acks an aim before its own clock, or signs a time a second past every honest clock |
| `lanes-grow-only-by-bids` | An honest lane has no more empty batches than the records of its entries can need |
| `late-acks-follow-the-cut` | After its close an honest validator acks only the last instant, and only until it reports. Then it acks nothing until the cut is logged, and then only final stamps |
| `ranks-follow-time` | Within a shard and with no liars, a bid that had its receipt before another was sent ranks first. No later batch has the votes for a stamp as early. With or without liars, a receipt's honest signers and every process that starts later vote only after its stamp |
| `answers-verify` | Receipts, results, pages and order outcomes from honest validators verify |
| `one-log` | No two blocks at one height have the votes to commit |
| `sealed-until-the-close-entry` | No honest validator sends an amount, a key, a plain share or a share of a blind before the close entry. A share also waits for its maker's clock |
| `only-the-cut-opens` | None sends a share that would open a refused, late or badly signed bid, or another auction's, or the key of a barred one |
| `links-lead-into-the-cut` | Every link that the real client made names a bid of the same key in the cut. Dishonest bidders add false links, whose effect the model works out |
| `no-mask-serves-twice` | The real client gives a slot one link. Two of its bids share no u, mask or nonce, even from the same random bytes |
| `all-open-or-none` | No blind is released until every head and reserve has a quorum's blinded shares, and nothing opens a single one until a quorum has released |
| `retired-forms-stay-out` | No affirmation or undated change gets a receipt or is in a cut, whoever proposes it |
| `confirmed-values-hold` | No entry stands or wins on a line where a higher revision has had a receipt |
| `reads-have-every-receipt` | At 16 moments around each close, every quorum that would answer a trader holds each entry that has had a receipt. Liars are taken to answer and to show nothing |
| `barred-keys-win-nothing` | No entry of a revoked key or a suspended account stands, wins or is published with an amount |
| `bars-come-before-cuts` | A bar reaches an auction exactly if it was signed before the close, and logged before the first cut of any auction with that close. A cancelled auction opens nothing, so its cuts do not count |
| `results-match-the-model` | Every result, row, status and rank that is served, and each slot's fate. No entry that an honest validator has called late is in the cut |
| `money-matches-the-model` | Every honest ledger's balances, at every height |
| `messages-stay-small` | No honest validator sends more certificates in one message than the day's threshold, except one owner's to a peer that recovers |
| `nothing-throws` | No honest process throws, or builds a message of over 32 MiB |
| `receipts-come-in-time` | From 3 s after the healing, a sound bid that is sent once to one healed process gets its receipt there, though liars hold it in their lanes. It may take a second, and twelve times what a message, two syncs, a job and a tick take that day |
| `progress` | Within 30 s of the healing or the last close, each healed process has recovered and serves every result, row and export. No honest opener combines one chunk more than 100 times. A day takes at most 20 million events and five minutes of CPU |

For the three on secrecy, the simulator computes every share and key of every ciphertext beforehand and searches each
message's bytes for them. Only proofs of whole chunks are recognised by the type of their message.

## A rehearsal's memory and files

Before it starts a process it compares the day with the machine. With less than the least it refuses, and with less than
the most it prints a note and goes on. A rehearsal in parts makes neither check.

| what | least | most | the whole day, 21 validators |
| --- | --- | --- | --- |
| memory and swap, for each process | 200 MB, and 1,300 bytes for each bid in its shard (less under a lower `-Xmx`) | its heap limit and 400 MB | 42 to 57 GB |
| and for the load generator | 400 MB, and 4,000 bytes for each bid | the same | 6 GB |
| open files, with `--own-connections` | five for each account, or n - q + 1 if that is fewer | one more, when a client's connections are silent | 200,000 to 240,000 |

A heap's limit is 160 MB and 1,500 bytes for each bid in the shard, twice that for the first 50,000, whatever memory the
machine has. So 21 validators need 7 to
16 GB for a twentieth of the standard day, 15 to 26 GB for a quarter, and 48 to 63 GB for all of it. A smaller
heap [takes fewer entries](../docs/sizing.md#the-limit-for-one-shard).

The warm-ups come before the first bid, so they are not in the CPU per bid. A local day of under about 170,000 bids has heaps too small for one, and `--jvm-flag=-Dgavel.cold=true` measures a cold start.

## Sets and reads

A set's commit goes out once all its rows have receipts, and has no row in any file. In the history each row takes the commit's answer, stamp and order, and all are `refused` if no commit was sent.

A real command has a machine of its own. So these get only the processor time that other work leaves, and half of the load's open files.
Each needs a file for each validator, and a wait for files counts as part of its first read.

The first read begins when a row falls due, and the second when both that read and the row have their answers. The row itself is
still sent at its time, so a trader's whole wait for a new bid is the first read's plus the receipt's. An account runs one such
pair at a time, and rows that fall due meanwhile go without. A read gives up after 5 s.

An account tells validators only of the entries that earlier reads have shown it, and not of those it has just sent. That costs them
slightly more than a real folder does, and lets the rehearsal check that each read shows every row that had a receipt.

To see whether a crowd of readers delays the opening, compare the time at which the result was signed with that in a run of `--readers 1`.

## A rehearsal's faults

The lies `hoard` and `bad_blind` need the listing, so they act from the start whatever their time, and name their validators by number. Partitions stack, and `slow`, `skew`, `silence` and `lie` outlast a restart.

The load hosts share the strangers between them, and dial again whatever a validator closes. Each connection takes one of a
load host's open files, and its summary counts those that it failed to open. To fill a validator, give it more than [its limit](../docs/limits.md#load-on-one-process), which is 32,768 for each
GiB of heap. With `read_shares`, a small auction in which no money moves is held before the day.

Slices have about equal bids, so with greedy accounts some have twice the usual clients. A load process that runs out of open files reports
its clients' bids as missed. With 20,000 files for each process, such a standard day needs 42 slices.

A `kill` or a `silence` may have a fifth column, `shards`: numbers from 0 with spaces between. It then reaches only those shards'
processes, as the loss of single machines would.

A `sit` liar takes clients' entries and never answers, while it votes and answers pings. With `sit_with_notice` it also sends
all the notices of a slow cluster.

A `false_word` liar puts the `bad_signature` rows that clients send to it in a second lane of its own, and vouches for every
signature in each lane that begins after the lie does. The client is still refused, and the row is revealed as `bad_signature`.
That lane needs the votes of one particular quorum for each batch, so it can stop for good once a validator is down.

A `fill_lane` liar fills all its room with sound bids under a key that is no account's, and a `copy_bids` liar with copies of
traders' bids. Neither records a stamp, so all the share work for them is left for after the close.

## The record's columns

| file | content |
| --- | --- |
| `history.csv` | `row,slot,sent_us,answered_us,answer,reason,stamp_us,order`. `answer` is `acknowledged`, `refused` or `unknown`. The reason `from_result` marks a receipt that came only with the result |
| `revealed.csv` | `lot,slot,account,amount,deposit,stamp_us,order,status,quantity,filled`, verified against the result. `order` sorts bytewise. It is the row's own, and never the rank that an unchanged price keeps. A bid that does not stand is `withdrawn`. A withdrawal is `applied` if it stands, and otherwise `void` |
| `results.csv` | `validator,lot,seen_us,outcome,slot,account,price,asked,sold`, from each validator that was running at the end |
| `balances.csv` | `account,free,held,charged` |
| `awards.csv` | `account,seen_us,charge,slots`, for each real trader that got its awards. `slots` are the winning bids', with spaces between. In `history.csv`, a real trader's row may have the reason `stood` (it needed no entry), `stopped` (a mistake), `not_sent` or `turned_away`, and a slot of zeros |
| `faults.csv` | the faults, with the leader named by number |
| `summary.json` | the verdict, breaches by promise and by kind, the figures, waits for each second, and CPU seconds and peak memory for each process |
| `logs/` | the validators' logs |

## The checks

| promise | check |
| --- | --- |
| `saved` | each acknowledged row is revealed once, as sent. Nothing is revealed that was not sent. A quorum's read shows every row that had a receipt |
| `refused` | a row that was finally refused does not count |
| `closed` | nothing sent or stamped after the close is acknowledged or revealed |
| `order` | no rank is later than its receipt's, and each stamp lies within its row's wait. With one shard and no liars, a bid answered before another was sent ranks first |
| `status` | the last well-signed row of each line stands. Standing bids take their deposits in rank order, and each status follows from that and the flaws |
| `winner` | every validator names the highest valid bid at or above the reserve, the earliest of equals. A bid ranks from the earliest row since its amount or deposit last changed |
| `money` | winners pay their bids and all else is free. While lots are sealed, deposits with receipts are held |
| `sealed` | no result comes before the close, without a quorum, or for only some lots |
| `progress` | no good bid is passed over, results come within 30 s of an honest quorum, and no validator stops by itself |
| `complete` | the record has every line that it should |

A failed check prints five examples of each kind of breach and counts the rest. Validators that stopped by themselves come first.

A good bid is *passed over* if it does not count, while one of the same slice does that was sent a second or more after it, and an
honest quorum was up for a second from that one's stamp, before the close. So a machine that cannot carry the day fails it. A cluster with a
steady quorum that acknowledges nothing fails too. Other missed bids are only a figure.

## On separate machines

- `prepare` deals the processes to the hosts in turn, all of shard 0 first. It holds the ceremony among processes on its
  own machine, so that every shard's host gets its share with the folder. To hold it over the network, add
  `--no-ceremony`, run `rehearse ceremony plan --host H` on each host of shard 0, and gather their
  `plan/cluster/validator-N` folders into the plan before copying it.
- `list` sets the close from how fast its own machine seals, or from `--opens-in SECONDS`. It prints the close in Unix milliseconds.
  The others read it from the listing.
- `list` first enrols the accounts and waits for the warm-ups, for at most `--warm-within` seconds. If no further process has become
  ready for 30 s, it names the rest, and goes on provided that every shard has a quorum.
- Each load host makes the day's rows, keeps those of its accounts, and checks them against its shard's revealed rows. With fewer hosts
  than shards, each has several. It prints how early it had sealed its bids, and at the end its own figures. Its report does not grow with the bids.
  `--record DIR` also writes its whole record.
- One load host times the result at each validator. The others wait for one lot, as a trader would, and fetch the rest 3 s later.
- A load host takes a quarter of its machine's memory at its start, or two fifths on one core, so that its traders do not wait for the heap to grow.
- `merge` writes `summary.json`, and each load host's figures in `slices.json`. A missing report fails the day, which still gets its figures.
- Each validator host does its own processes' faults. The leader is looked up when bidding opens, and the day fails if the hosts find different ones. After a power loss
  in a day with no `faults.csv`, `rehearse validators --again` starts on the surviving data.
- The order of two bids from different load hosts is checked only through their stamps, to within the clock slack. A
  `copied` row whose original is on another load host copies a second sealing of that row.

## What shows each promise

The numbers are those of [the promises](../docs/promises.md) of 6.0.0. The checks are made on the record of a rehearsal with the named faults.

| promise | tests | invariants | checks |
| --- | --- | --- | --- |
| 1 | `AdmissionTest`, `VotesTest`, `AcksTest`, `CopiesTest`, `ClosingTest`, `LastReceiptsTest`, `InheritanceTest`, `HostilePeerTest`, `RecoveryTest`, `TakeoverTest`, `CertificateTest`, `StoreTest`, `BiddingTest` | `receipts-are-revealed`, `one-certificate-per-place`, `one-process-counts`, `certified-stays-stored`, `late-acks-follow-the-cut` | `saved` and `refused`, under `split_close`, `isolate_spare`, `kill_entry`, `kill_all_before`, `kill_all_after`, `old_disks`, `empty_disks`, `replace_disks` and `liars` |
| 2 | `SecrecyTest` (13 validators and the exchange against 8 real processes), `Tdh2Test`, `CeremonyTest`, `GateTest`, `BlindToAmountsTest`, `NewerKeyTest` | `sealed-until-the-close-entry`, `only-the-cut-opens` | `sealed`, under `skew_ahead` and `no_quorum`. A rehearsal sees only what is published |
| 3 | `AllOrNoneTest` (real processes crash at each step around the unlock), `BlindsTest` | `all-open-or-none` | `sealed`, under `kill_all_after`, `no_quorum` and `bad_blinds` |
| 4 | `LineRulesTest`, `TallyingTest`, `OpeningTest`, `LiarsTest`, `EvidenceTest`, `VouchersTest`, `AgreementTest`, `ReaderTest`, `AuditTest`, `LyingQuorumTest` | `results-match-the-model`, `ranks-follow-time`, `stamps-follow-honest-clocks`, `one-log`, `answers-verify` | `winner`, `status` and `order`, under every schedule. `false_word` has forged bids that 6 liars vouch for |
| 5 | `ClosingTest`, `VotesTest`, `RoomTest`, `ClientPolicyTest`, `ApiTest` | `revealed-was-certified-in-time`, `receipts-come-in-time`, `lanes-grow-only-by-bids` | `closed`, under `skew_behind`, `liars`, `split_close` and `quorum_returns` |
| 6 | `AdmissionTest`, `DepositsTest`, `LineRulesTest`, `LedgerModelTest`, `MarketTest`, `AccountsTest` | `money-matches-the-model` | `status` and `money`, under every schedule |
| 7 | `AgreementTest`, `OpeningTest`, `RestartTest`, `StallingTest`, `RehearsalTest` | `progress`, `nothing-throws` | `progress`, under `kill_spare`, `kill_successors`, `silence_spare`, `hung_links`, `slow_few`, `full_lanes`, `missed_rush`, `liars` and `quorum_returns`. `sealed` and `money`, under `no_quorum` |
| 8 | [the oracle](../docs/oracle.md), `HistoriesTest`, `TradersLifeTest`, `RunningProgramTest`, `TimingTest`, `WaitingForAQuorumTest`, `WaitingDeskTest`, `OutageFoldersTest`, `DeadConnectionsTest`, `OutdatedEntriesTest`, `SixLiarsTest`, `ExtractsTest`, `LineRulesTest`, `BookTest` | `confirmed-values-hold`, `reads-have-every-receipt`, `extracts-are-current`, `retired-forms-stay-out` | `status`, on a day with `--amend` |
| 9 | `BarsTest`, `HeldBarsTest`, `BarredKeysTest`, `RevokedKeyRefillTest`, `RevocationTest`, `LostQuorumTest` | `barred-keys-win-nothing`, `bars-come-before-cuts`, `bars-are-not-backdated` |  |

These are the gaps.

- A rehearsal kills processes, and the operating system keeps what they wrote. The simulator loses unsynced writes, and
  `StoreTest` tears them. Power has been cut only on virtual machines, whose direct writes survive it ([the runs](figures-before-ticks.md#power-cuts)).
- Only the faults in [Performance](../docs/performance.md) and [Sizing](../docs/sizing.md) have run on separate machines. The other fault
  rehearsals have run on one machine, with one clock and no network delay.
- `replace_disks` does not wait for refills. It stays within the fault model only if the machine keeps up.
- A rehearsal's liars act together only in `false_word`, where they put forged bids in their lanes and vouch for them. Liars who
  agree on false amounts, or on holding up the opening, have run only in tests and the simulator.
- A rehearsal's partitions act inside the validators' processes. A silent validator's kernel still accepts connections and
  acknowledges packets.
- No test in `./gavel test` fills a disk, and the simulator only stops a disk's syncs and never archives. Full disks, failed
  writes and kills during archiving have been tried outside it, on 4 to 7 local validators with tmpfs folders and file size
  limits, and no receipt was lost. No failing device has been tried, nor a sync that fails after its write succeeded.

## A simulated day in 6.0.0

Every tenth day has 21 validators, and the rest have 3 to 9, which are cheaper. About three days in ten have several shards. A day holds one to three auctions, and the first has 100 to 140 entries,
nearly all sent in the last 1.8 s. They tie, overspend, change each other in any order, and come late or forged. Meanwhile the exchange credits, suspends, revokes and cancels around the close.
On half of the days it also gives an order, which may enrol a trader, whenever an auction reaches a stage. Clients then read every account and repeat entries in all of the day's auctions.
On about one day in thirteen the cuts are held up for 10 to 30 s, while the exchange makes up orders, dates them before the close and hands them to the liars.
On one day in twelve each account has an allowance of three bids at most, and commits are also sent ahead of their sets.

So few entries would never reach the paths that begin in a rush, such as a full batch. Six days in ten therefore draw small values for the core's `Threshold` sizes, which a real process cannot change.
The core reports each such path as a `Mark`, and `SimulationTest` fails if its days miss one.

One day in six has *grid faults*: the exchange amends and curtails lots at every stage, and some of its refunds exceed the charge.
One in five has *several keys*: the exchange grants and revokes keys and replaces its root at every stage, and a thief tries orders under any one of them.

### Upgrades

In each 100,000 seeds, those from 80,000 on begin under one of [the older editions](../docs/ledger.md#editions-of-the-rules). `--from 80000` runs them.
All processes stop during the first auctions and start on the new release, and one to three more auctions are listed at about the block that adopts its rules. The model judges each auction by the rules of its listing.
The earlier auctions get plain bids and conditional changes, which the liars try to smuggle into those of the newest rules on any day.
At the end every honest process is healed and must catch up, and the new rules must hold by then.

### Placements

The seeds from 70,000 to 79,999 add or remove shards, and pin accounts. The exchange gives that order at every stage of the first auctions until the log takes it, and hands the liars one that has no consent.
More auctions follow, in which a tenth of the bids are sealed for the former shards.

### Faults and liars

All day, messages are lost, repeated, reordered and delayed by up to 3 s. Processes crash, pause, lose packets and are cut off, one way or both. Their disks slow down, fill up, are emptied or are put back from old copies, and their clocks jump by up to 90 s.
A fault may also strike as an ambush, in the instant after a process has sent a certain message, since random times would seldom hit so narrow a window.

Three days in seven have *takeovers*. A spare replaces a machine that is dead, or only paused or cut off, or that runs on or restarts beside it. Two spares may race or share an address,
running machines hand over, and liars announce false moves.

Half of the days have liars. `gavel.rehearsal.lies.Liar` wraps an honest core's `Host` and holds its identity key, so the validator itself needs no switch for lying.
They spoil shares, propose rival batches and blocks, hide bids, vote after the close, make false cuts and garble messages at random. The enum `Lie` describes each lie.

One day in five has a *cabal*, which is as many liars as the cluster tolerates, pooling their keys and all that they hear. They may vouch together for forged bids, or all sign the same wrong amounts. `Scheme` lists what they try.

The checks judge what liars could have done, and not only what they did. For example, two rival batches break an invariant as soon as both have the votes for a certificate, with every liar counted for both.
After each result it also audits one validator's evidence, and fetches its shares of every lot.

## A rehearsal in 6.0.0

| `flaw` | what is sent |
| --- | --- |
| (empty) | an ordinary bid. Its amount may exceed its deposit, and its deposit the funds |
| `resend` | an ordinary bid, and the same bytes to two validators drawn at random, 0 and 500 ms later |
| `bad_signature` | a bid or a withdrawal whose signature does not verify. It overrides nothing |
| `copied` | the ciphertext of the nearest earlier ordinary row that has an amount, under this row's account and lot, well signed |
| `unopenable` | a well-signed bid with a valid proof, whose content does not decrypt |

`--scale 0.667 --seconds 10 --steady` is a level 100,000 bids a second. On a real day a `command` does what `bid place` or `bid withdraw` does, or `bid put` to go back to an earlier amount, and the load host logs the steps of one that takes over 2 s.
A `process` gives its withdrawals and fetches its awards as a `command` does.
No trader would send a row that has a flaw, is part of a set, or exceeds its deposit. Those rows and the rest of their lines, about 3%, go *raw*, as on a bare day.

A rehearsal starts its own main class, which wraps the node's clock, network and sockets. The log's leader is looked up once, just before the first fault that names it.

| `action` | effect on every process of the named validators |
| --- | --- |
| `fence` | freeze the processes of the named `shards` for good. The plan then gives each validator a [spare](../docs/administrator.md#a-spare), whose fencing command confirms these alone. Results are due in 30 s if two spares can make a quorum |
| `lose` | lose `value` in 1,000 of the packets that arrive or go to clients. As in TCP, a loss holds up its connection until three more packets follow, or for 200 ms |

With the lie `sit` or `sit_with_notice`, a validator takes entries and never answers.

| file | content |
| --- | --- |
| `summary.json` | the verdict, the figures below, and each process's CPU time and peak memory |
| `history.csv` | when each row was sent and answered, and its answer |
| `awards.csv`, `effort.json` | on a real day, each account's awards, and the traders' traffic and CPU time |
| `revealed.csv`, `results.csv`, `balances.csv` | the verified rows, each validator's results, and the accounts' money at the end |
| `faults.csv`, `logs/` | the faults, with the leader named by number, and the validators' logs |

| figure | meaning |
| --- | --- |
| `rush_wait_to_400_ms`, `missed_bids_to_400_ms` | the same for bids due at least 400 ms before the close, with faults or without |
| `receipts_only_from_result` | timely bids whose receipt came only with the result. They are not missed, but count as very long waits |
| `last_safe_moment_ms` | until when every 10 ms had 99.9% of its bids acknowledged without waiting for the result |
| `real.traders` | the missed bids and waits of each kind of trader, and its requests and connections for each row while bidding lasts. Cold commands count in `missed_bids`, but not in the whole day's waits |
| `real.awards` | how long after the result half of the accounts, 90% and all had their verified awards |
| `real.load_hosts` | each load host's CPU time. If `busiest_cores` nears `cores`, you have measured the load host |
| `generator_lateness` | how late rows were sent. It is part of every wait, so if it is large, you have measured the generator |

For each seed, this plays an auction of 80 s on 7 validators, in which 36 accounts bid from two folders each, through `Trader` and the command line. A third of their calls are direct instructions. Meanwhile validators are killed, paused, cut off and given empty
or old disks, and an account is suspended. Four consecutive seeds cover its four faults at the close. In every other four, from 4 to 7, a spare takes a process over in one of four ways, and the old machine runs on or wakes later. A checker with rules of its own then holds every answer to the published rows and balances, and the command fails at a breach, or if fewer than 1,000 bids counted, as on a busy machine.

`list` enrols the accounts, waits for the warm-ups and starts the day. `merge` writes `summary.json`, and fails the day if a report is missing, but still judges the rest.
The order of two bids from different load hosts is checked only to within those 100 ms.

If you rent the machines, prepare the plan beforehand with any name for `--hosts`. `rehearse move` then puts in the real names within seconds, although it cannot change the number of shards.
One cluster can play several days. With `prepare --days 2` it plays the workload twice, and only the second time with its faults. Each `--then DIR` adds another workload with the same accounts.
Repeat `load`, `list` and `merge` with `--day 2`, and so on. A validator that one day leaves killed stays down.

`benchmarks/many-machines.sh` plays three tenfold days: a calm one, one with a tenth of the machines gone (`workload --vanish-tenth`), and one on which that breaks a shard's quorum (`--short-by`).

| where | step |
| --- | --- |
| your machine, beforehand | `prepare plan 41`. To try two shards with the same load on each, `prepare plan 2 20` |
| your machine, with 1,000 hosts' names on standard input | `place plan run 117`, and then copy the build and `run` to every machine |
| every machine | `start run HOST DATA OUT` |
| the last 118, which are the load hosts and the exchange | `day run HOST DATA OUT 1`, and then days 2 and 3 |
| your machine, with every `OUT` gathered | `merge run 1 REPORTS`, and the same for days 2 and 3 |
