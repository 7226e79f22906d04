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
