# Checking the promises from outside

The rehearsal's checker was written beside the rehearsal. So the records are judged a second time, by a Python script
written from the requirements, the docs and the file formats, by a model that had written none of the product.
[docs/promises.md](../docs/promises.md) is the list that was checked. The script is not kept: a second checker that lived
here would stop being independent.

For 1.1.0 the opening, the lanes, the log's locks, the client and the tally had all changed, so the check was done again:
59 days, 14 of them on the frozen code. **No record broke a promise.** Four runs failed, from two faults in the
rehearsal tool, and one day showed a fault in the client. All three are mended. The checks of [1.2.0](#120),
[its last changes](#the-last-changes-to-120), [2.0.0](#200) and [its last changes](#the-last-changes-to-200) are further down.

## The method

The script works out statuses, winners and balances again, and checks receipts, ranks, stamps, the close, the 30 s and
every column. The one used for 1.0.0 knew nothing of withdrawals, replacements or kills of one shard, and learned them from
[the rules](../docs/results.md). It then caught each of 13 records that were spoiled on purpose: a dropped or repeated
row, a withdrawal undone, one cent, an early or slow result, and so on. It trusts the client library to have verified
receipts, and it sees no traffic between validators, so it says little about secrecy.

Every day had 100 good bids added in the 4 s after its last late one, while validators lied or came back. None counted.
On the 13 days marked *audit* the cluster stayed up, and `gavel audit` passed on its export. On those days a reader also
asked random validators for results, rows and shares until the close: about 3,900 answers, none with content.

The schedules not in code font are new. The numbers are for 21 validators.

| schedule | what happens |
| --- | --- |
| all lies | 6 tell all six lies, and a seventh is killed 400 ms after the close |
| worst liars | the leader and the next five spoil their blinds, and only near the close spoil shares, omit and stall. A seventh is killed |
| turncoats | the same without blinds, and the seventh dies 1 s before the close |
| mixed disks | 3 lie, 3 return on old or empty disks, and 4 are killed 2 s before the close |
| witnesses die | 3 send bad shares and vouch unseen, 3 are rolled back 6 s before the close, and 4 die during the opening |
| blinds kills | 3 spoil their blinds, and 4 die during the opening |
| opening swap | 8 die during the opening. At 4 s they return and 7 others die |
| opening disks | all die in the first second after the close. Only 14 return, 6 of them on old or empty disks |
| flap | every second around the close, another 7 are cut off for 700 ms |
| shard kills, shard outage | each shard loses other processes around the close; one shard loses its quorum for 6 s |
| sealed amend | the quorum is lost for good 3 s before the close |
| drawn | liars, lost disks, kills, pauses and restarts drawn from the seed, up to the limit of the fault model |

## The runs

21 validators and one shard unless stated, mostly in days of 30 to 40 s, on one 32-core machine that had other work too (load 55 to
340). **The times and many of the misses show that overload, not Gavel's speed.** Days of 187,600 bids or more had
warmed-up validators, and were fast enough for validators to leave signatures to each other. *Own* is
`--own-connections`. Results are timed from the close or the quorum's return. Every run not marked passed both checkers.

| schedule | options | seed | bids | missed | results, s | note |
| --- | --- | --- | --- | --- | --- | --- |
| *at aae1e7b* | | | | | | |
| drawn | 7 validators, amend 10%, audit | 16800117 | 30,100 | 0 | 0.8 | **failed**: finding 3 |
| `kill_entry` |  | 911670440 | 75,100 | 0 | 2.3 |  |
| all lies | amend 5% | 321446388 | 75,100 | 539 | 2.8 | finding 1 |
| mixed disks | unopenable 10% | 265692459 | 75,100 | 0 | 5.6 |  |
| opening swap | own | 15693628 | 75,100 | 0 | 5.9 |  |
| witnesses die | audit | 544125967 | 187,600 | 0 | 7.4 |  |
| drawn | 7 validators, 3 shards, amend 5% | 761686123 | 75,100 | 0 | 2.1 |  |
| opening disks |  | 236096937 | 75,100 | 0 | 9.3 |  |
| *at 850653e* | | | | | | |
| `liars` | own | 167606283 | 75,100 | 197 | 7.4 |  |
| all lies | amend 5% | 321446388 | 75,100 | 0 | 6.7 | the same day after the fix |
| turncoats | amend 3%, own | 90594762 | 210,100 | 45 | 12.6 |  |
| drawn |  | 236083487 | 75,100 | 0 | 12.9 |  |
| drawn | amend 5%, audit | 793312081 | 75,100 | 0 | 9.0 |  |
| flap |  | 355999890 | 75,100 | 213 | 7.6 |  |
| shard kills | 7 validators, 3 shards, unopenable 10%, audit | 590031830 | 75,100 | 0 | 1.4 |  |
| worst liars | audit | 383691338 | 250,600 | 0 | 14.7 |  |
| blinds kills | unopenable 10%, audit | 356539638 | 187,600 | 0 | 5.6 |  |
| sealed amend | amend 10% | 84590488 | 75,100 | 8,739 | sealed | bidding ended with no quorum |
| shard outage | 7 validators, 3 shards | 845307533 | 75,100 | 0 | 5.0 |  |
| `kill_entry` | own | 487509656 | 250,600 | | | **no record**: finding 2 |
| `missed_rush` |  | 241885848 | 187,600 | 440 | 2.9 | bidding ended with no quorum |
| drawn | own | 660248006 | 75,100 | 6 | 3.1 |  |
| drawn | 10 validators, 3 shards | 888176120 | 75,100 | 0 | 10.1 |  |
| `kill_all_after` | amend 5% | 528227715 | 75,100 | 0 | 16.4 |  |
| drawn | 7 validators, 3 shards, audit | 102655966 | 75,100 | 0 | 5.6 |  |
| `skew_behind` |  | 889799362 | 75,100 | 0 | 4.5 |  |
| `empty_disks` |  | 370893606 | 75,100 | 0 | 1.4 |  |
| *at 8f9c92b, with 3695a4b* | | | | | | |
| `kill_entry` | own | 487509656 | 250,600 | 2,230 | 6.4 | the same day after the fix |
| *at 3695a4b* | | | | | | |
| `kill_entry` | own | 870418721 | 187,600 | 0 | 2.4 |  |

Fourteen more drawn days at 850653e had 7 validators, 30,100 bids, 8% amendments and 3% unopenable. All passed and missed
no bid. The slowest result took 18 s, of which 13 were a needed validator's restart.

### On the frozen code

| schedule | options | seed | bids | missed | results, s | note |
| --- | --- | --- | --- | --- | --- | --- |
| *at 97c0d2c* | | | | | | |
| all lies | amend 5%, own | 533263818 | 75,100 | 1 | 4.2 |  |
| opening disks | unopenable 10% | 766108538 | 75,100 | 0 | 13.9 |  |
| worst liars | amend 3%, audit | 27275701 | 187,600 | 0 | 13.1 | **failed**: finding 3 |
| `liars` |  | 553902006 | 75,100 | 0 | 7.0 |  |
| drawn | 7 validators, 3 shards, amend 5%, audit | 838907372 | 75,100 | 0 | 0.6 |  |
| witnesses die | unopenable 10%, audit | 717958301 | 187,600 | 0 | 6.9 | **failed**: finding 3 |
| `kill_entry` |  | 233783700 | 75,100 | 0 | 3.8 |  |
| opening swap | amend 5% | 724782711 | 75,100 | 0 | 6.0 |  |
| shard kills | 7 validators, 3 shards, own | 824227873 | 75,100 | 64 | 2.7 |  |
| mixed disks | audit | 873778595 | 75,100 | 0 | 3.2 |  |
| drawn |  | 125216027 | 75,100 | 0 | 4.7 |  |
| `no_quorum` | amend 5% | 50686866 | 75,100 | 22,991 | sealed | bidding ended with no quorum |
| `split_close` |  | 74521035 | 75,100 | 6,106 | 1.5 | bidding ended with no quorum |
| `pause_successors` |  | 603266266 | 75,100 | 0 | 1.8 |  |
| *at 1459da7, which mends only the rehearsal* | | | | | | |
| worst liars | amend 3%, audit | 27275701 | 187,600 | 0 | 12.8 | the same day after the fix |
| witnesses die | unopenable 10%, audit | 717958301 | 187,600 | 0 | 3.7 | the same day after the fix |

The fuzzer ran on 97c0d2c for 3 minutes, in one process confined to 4 cores: 6.7 million inputs and no finding.

## Findings

**1. Validators that were always busy drew bids and held them up.** With six equivocators, 539 bids sent 1 to 4 s before the
close missed it, and others waited 9 s while the median was 200 ms. An equivocator's lane soon sticks, and a stuck lane
answers `BUSY`. The client did not hold that against it, preferred it for having the least in flight, and then backed off
as if the whole cluster were full. Now a validator that is busy and has served nothing for a second, while others have,
is avoided like a silent one (850653e). The same day then missed none, and its longest wait from 12 to 4 s before the close was 650 ms.
The rule needs recent receipts from others, so it does not help a trader's first bid.

**2. The generator ran out of files, and the day ended with no record.** A client keeps two connections, but dials
more when validators are slow or dead: a later day counted three an account. With 6,680 accounts that is the limit of 20,000. Bidders'
connections are now closed before the record is written (3695a4b). No test covers this; the same day was run again. It
missed 2,230 bids, at a load of 131 and probably at the limit on files too. The two causes were not told apart. A day of 5,000
accounts, which peaked at 14,900 files, missed none.

**3. A host that was being stopped blamed its validators.** `rehearse validators` kills its processes on SIGTERM, and its
loop could write one more report, which counted those kills as "stopped by itself". The first time, the guess was that the
script around it had signalled the whole process group. The script was changed, and the failure came back twice on the
frozen code. `SupervisorTest` shows the real cause, and that a true crash still counts (1459da7).

**4. The `liars` schedule had five liars when the leader was 17 or higher.** Its wrong blind goes to validator 21, and the other
lies were counted from the leader onto it. They now pass over it, and `WorkloadTest` tries every leader.

**5. Left alone: stalling leaders cost 1.5 s each.** Six in a row put the close entry at 9.6 s, because they still answer
the probes that find a dead leader. With wrong blinds and shares too, results took 13 to 15 s for an eighth or a sixth of a day.
The whole day has not been run so, and would come nearer to the 30 s. The promises now say this.

**6. Left alone: with their own connections, a few bids sent 1 to 2 s before the close still miss it** when validators lie or die and the
machine is overloaded: 1 to 197 a day, apart from finding 2. Nothing promises a receipt. The 88 bids that `kill_entry` lost in
1.0.0 did not recur in three days with a quorum up and files to spare. Two such days on cold validators also began
with waits of up to 17 s, which passed as the day went on.

## What the check of 1.0.0 found

It ran 34 days of 75,000 bids, and small workloads written from the format alone. Its tables are in this file at 89c0d49.

- **Deposits with receipts showed as free while the lots were sealed.** A process counted a batch only once it had seen the next
  certificate, and only a dead owner and its clients had seen that one. Now a lane that has not moved for a second has its last batch counted (123618f).
- **`split_close` leaves neither side a quorum**, so it is not the split close in which one side still acknowledges. `isolate_spare` is.
- **`replace_disks` in 24 s destroys the cluster.** The wipes outran the refills, all 21 were empty at once, and 15,058
  acknowledged bids were gone. That is outside the fault model. The cluster published nothing, and did not start afresh.
- **A failed write stops a validator**, as it should, and the other 3 of 4 finished the day with no bid missed.

## 1.2.0

The receipts from the cut and the share work of slow machines had changed, so a second model that had written none of the product
repeated the check: 101 days on one machine, 52 of them on the final code (82cc27a), and one whole standard day on separate machines.
**Gavel broke no promise.** Three runs failed before the final code: two from a fault in the rehearsal tool, and one from the script around it.

The checker now also compares the record's faults with the planned ones, holds each refusal to what [the client](../docs/client.md#what-it-trusts)
may believe, wants each receipt that is not from the result within 13.5 s of the close, and fails a day with next to no receipts.
It failed each of 27 spoiled records and passed the unspoiled one. It allows clocks 2 ms on one machine, and 5 ms in parts.

| schedule, for 21 | what happens |
| --- | --- |
| last kills, last pauses | 7 are killed one by one from 250 ms before the close to 60 ms after; or paused in the last 600 ms, for up to 12 s |
| last bounce | 8 to 14 are killed within 120 ms of the close, and start again |
| late cut | at the close 8 are paused for 2 to 7 s, and 6 others are killed |
| last splits | 7 are cut off in the last 700 ms and more at the close. After the healing, another 7 are |
| last liars | 6 begin to omit, and to tell other lies, in the last second. One more dies and two are paused |
| last mixed, last shards | liars, lost disks, kills, a pause and a partition, all around the close; 3 liars, and other kills in each shard |
| slow many, slow uneven, slow turns | 8 to 14 run that part of the time until the end; 14 or more, each at up to three times that part; another 9 every 4 s |
| slow liars, slow stall | 8 or 9 honest ones are slow, and 6 quick ones spoil shares and tell other lies; or stall as the next leaders |
| slow kills, slow disks | 8 are slow, and around the close 7 quick ones die; or 6 return on old or empty disks |
| close disks | 6 return on old or empty disks around the close, and then 7 others die |
| forget close | 6 are rolled back to before the close just after it, with clocks 12 s behind, while 2 others are paused |
| twice lost | 6 are wiped, copied in the next seconds, and put back on that copy at the close. 2 more die |
| all down | all die within 80 ms of the close, and 14 return, 6 of them on old or empty disks |

### The runs of 1.2.0

| commit | days | failed |
| --- | --- | --- |
| df187b1 | 14 | none |
| cdff8ab | 16 | 2: finding 7 |
| 42e868f | 19 | 1: finding 8 |
| 82cc27a | 52, and the standard day | none |

**The standard day** (seed 960182929) ran on 21 validator machines and 6 load machines. Five were cut off early, 8 ran half the time for 70 s, 3 lied and 3
lost their disks, one of them 150 ms after the close. In the last 400 ms one was killed, one paused and one cut off, which left exactly 14 honest ones.
The load machines' whole records, with slots cut to 56 bits, were judged as one, with 100 ms allowed for clocks. All 1,484,278 acknowledged bids
were revealed once, and every status, winner and balance agreed. No bid was missed, the rush wait was 578 ms, and results took 11.5 s.

The days below ran at 82cc27a, two at a time on 24 cores, at a load of 46 to 180. **Their times and misses show that overload.** The percentage
is how much of the time a slow validator ran, and *CPU* is the count of processors that each JVM was told of. All passed both checkers, and so did
the standard day's faults on 75,000 bids in parts (seed 1547918236).

| schedule | validators x shards | options | seed | bids | missed | results, s |
| --- | --- | --- | --- | --- | --- | --- |
| all down | 7 x 1 |  | 248748480 | 30,100 | 0 | 10.7 |
| all down | 21 x 1 |  | 289020283 | 75,100 | 0 | 11.9 |
| close disks | 7 x 1 | own | 6140647 | 30,100 | 0 | 8.9 |
| close disks | 21 x 1 | amend 5% | 654400604 | 75,100 | 0 | 7.8 |
| close disks | 7 x 3 |  | 538361758 | 30,100 | 0 | 15.5 |
| forget close | 7 x 1 |  | 452457615 | 30,225 | 0 | 0.9 |
| forget close | 21 x 1 |  | 782414842 | 75,225 | 0 | 1.6 |
| forget close | 7 x 3 |  | 11138302 | 30,225 | 437 | 7.1 |
| last bounce | 7 x 1 |  | 623893937 | 30,100 | 0 | 8.4 |
| last bounce | 21 x 1 |  | 380726560 | 75,100 | 0 | 13.5 |
| last kills | 21 x 1 | amend 5%, own | 802025810 | 75,100 | 0 | 3.2 |
| last kills | 7 x 1 |  | 480835788 | 30,100 | 0 | 1.4 |
| last liars | 7 x 1 |  | 116150760 | 30,100 | 0 | 1.0 |
| last liars | 21 x 1 | unopenable 5% | 894104240 | 75,100 | 0 | 3.1 |
| last liars | 7 x 3 | amend 5% | 407391782 | 30,100 | 0 | 4.1 |
| last liars | 7 x 1 | own | 522541951 | 30,100 | 0 | 1.1 |
| last mixed | 7 x 3 |  | 177724626 | 30,100 | 0 | 9.7 |
| last mixed | 21 x 1 | audit | 117237587 | 75,100 | 0 | 3.8 |
| last mixed | 7 x 1 | unopenable 10% | 902016543 | 30,100 | 0 | 1.8 |
| last pauses | 7 x 1 | own | 19133262 | 30,100 | 0 | 1.7 |
| last pauses | 21 x 1 |  | 568844547 | 75,100 | 0 | 2.8 |
| last shards | 7 x 3 | audit | 394010059 | 30,100 | 0 | 7.5 |
| last shards | 21 x 3 | 2 CPUs | 935035126 | 37,600 | 0 | 8.4 |
| last splits | 7 x 1 | amend 8% | 239020636 | 30,100 | 0 | 1.9 |
| last splits | 21 x 1 | own | 483034850 | 75,100 | 0 | 3.2 |
| last splits | 7 x 3 |  | 179676823 | 30,100 | 0 | 5.6 |
| late cut | 7 x 3 |  | 273032000 | 30,100 | 16 | 6.3 |
| late cut | 21 x 1 |  | 736135725 | 75,100 | 0 | 2.2 |
| late cut | 7 x 1 | own | 260188231 | 30,100 | 0 | 1.6 |
| sealed amend | 21 x 1 | amend 10% | 205097372 | 75,100 | 8,574 | sealed |
| slow disks | 7 x 1 | 25%, 1 CPU | 795529304 | 60,100 | 0 | 8.9 |
| slow disks | 21 x 1 | 30%, 2 CPUs | 19368050 | 75,100 | 0 | 8.9 |
| slow kills | 7 x 1 | 20%, 1 CPU | 326023367 | 60,100 | 0 | 8.2 |
| slow kills | 21 x 1 | 30%, 1 CPU | 369112947 | 120,100 | 0 | 9.6 |
| slow liars | 7 x 1 | 20%, 1 CPU | 432873802 | 60,100 | 0 | 8.1 |
| slow liars | 21 x 1 | 30%, 2 CPUs, audit | 983573688 | 187,600 | 0 | 9.8 |
| slow liars | 7 x 3 | 40%, 1 CPU | 713931549 | 30,100 | 135 | 11.9 |
| slow liars | 7 x 1 | 15%, 1 CPU, amend 5% | 361510162 | 60,100 | 0 | 19.3 |
| slow liars | 21 x 1 | 25%, 1 CPU | 821638462 | 90,100 | 0 | 10.0 |
| slow many | 7 x 1 | 4 slow, 15%, 1 CPU | 369799441 | 60,100 | 0 | 8.3 |
| slow many | 21 x 1 | 10 slow, 25%, 1 CPU | 233720815 | 120,100 | 0 | 8.5 |
| slow many | 21 x 3 | 8 slow, 40%, 1 CPU | 952663695 | 37,600 | 0 | 9.2 |
| slow many | 7 x 3 | 3 slow, 30%, 1 CPU | 397665852 | 30,100 | 128 | 11.4 |
| slow stall | 21 x 1 | 30%, 1 CPU | 226881043 | 120,100 | 0 | 14.1 |
| slow stall | 7 x 1 | 20%, 1 CPU | 954885331 | 60,100 | 0 | 7.5 |
| slow stall | 21 x 1 | 25%, 1 CPU | 364819626 | 90,100 | 0 | 14.3 |
| slow turns | 7 x 1 | 15%, 1 CPU | 368919920 | 60,100 | 0 | 7.1 |
| slow turns | 21 x 1 | 25%, 1 CPU | 137374419 | 90,100 | 0 | 6.1 |
| slow uneven | 7 x 1 | 20%, 1 CPU | 793434195 | 60,100 | 0 | 3.2 |
| twice lost | 7 x 1 |  | 891002044 | 30,100 | 0 | 6.1 |
| twice lost | 21 x 1 |  | 646115501 | 75,100 | 0 | 9.6 |

### Findings in 1.2.0

**7. A load generator could run ahead of its own machine's clock.** In a rehearsal in parts on one machine, both checkers found stamps up to
17 ms before their bids were sent. All were on one load host of six, all day, and its receipts seemed as much later: a constant 21 ms. `DayClock` read
the monotonic clock and then the wall clock, once, and kept any pause between them. Another day was about 8 ms out, which only the independent
checker's 2 ms noticed. The quickest of several readings now counts (e8ca80d). That day then passed, and so did the first one's faults with a new seed.

**8. A day with no result in 60 s was the script's fault.** In slow stall (seed 226881043), 5 of the 8 slow validators died 2.5 s after the
close with nothing in their logs, which left 10 honest ones. The first guess was that the opening had stuck. But by the throttle's phases the five were just those
stopped at one instant, and the shell that had started the queue of days ended in that second. Two `sleep` processes showed the same: when that shell
ends, the stopped one dies of SIGHUP and the running one lives. The lots rightly stayed sealed. With the shell kept alive, the same day took 14.1 s.
The rehearsal counted the five deaths, but its five examples were all of late results, and so hid the cause.

**9. Left alone: some last batches still wait for the result.** From 70 to 745 ordinary bids did. It happened on 13 days that lost the quorum
at the close, on one where six stalling leaders put the cut at 9.8 s, and on two overloaded days with 3 shards, where the cut took 3.6 to 5.5 s.
A client asks two validators once and waits 9 s, and gives up after 3 s if too few have said "closed". The record does not say which limit each bid met.
Two other days had one such bid each. All of them were revealed and counted.

**10. Left alone: the slowest result took 19.3 s on the final code.** With 3 of 7 running 15% of the time and 2 liars, one with a wrong blind, every
honest validator was needed, and 11 s passed between the unlock and the amounts. Earlier, two days on 8 cores shared with other work took 20 and 23 s.

## The last changes to 1.2.0

Refills, the store's start and the choice of peer for a retry changed after that check. A third model wrote a new checker from the
documents and ran 78 days on one machine: 48 with several shards, 14 with 21 validators, and 29 on the final code (3a8a504).
**Gavel broke no promise** for any of 4.0 million acknowledged bids. Three early days failed from a fault in the rehearsal tool (finding 11).

The checker failed each of 36 spoiled records under the right promise, and passed the two unspoiled ones. It allows clocks 2 ms, and holds
bids to the order of real time within that even across shards and with liars. Each day had added rows: 30 lots tied at the top just before the close,
150 higher bids after it, 40 overdrawn accounts whose bids race, and a bid of 2^53. All but the first three forging days had 1,500 more forgeries, each
high enough to win. In all, 2,159 forgeries were revealed, each as `bad_signature`.

| schedule, for 21 | what happens around the close. *First* is a validator's process in the first shard |
| --- | --- |
| first kills, first behind | 7 firsts die, the leader among them, and 7 others in each other shard; or 7 firsts that missed the rush return as 7 die |
| first twice, hunt, seesaw | every first dies, and 8 or more again as they recover; each next leader's first dies in turn; the first and last shards lose their quorums in turn |
| first disks, first amnesia | 6 return on old or empty disks while 7 other firsts are down; or after every first has died |
| first liars, first blinds | 6 tell three lies each, or spoil blinds and shares, while 7 other firsts restart |
| first sealed | 8 firsts die for good before the close, and the other shard keeps its quorum |
| exact, all exact | 6 lose their disks, 7 die and one restarts; or all die and 14 return, 6 of them on old or empty disks |
| forge, forge vouch, forge first | 6 tell `false_word`; they also spoil shares and one more first dies; or 7 more firsts restart |
| six stall, three slow | 6 stall as leaders with wrong blinds and bad shares; 3 run a tenth of the time |

The 49 earlier days also had the first shard without a quorum until 33 s after the close, or short of one through partitions and pauses, and wrong clocks.
The days below ran at 3a8a504, up to two at a time, at a load of 46 to 190 on 32 cores. **Their times and misses show that overload.**
Bidding lasted 20 s, or 60 s in the two largest. All passed both checkers.

| schedule | validators x shards | options | seed | bids | missed | results, s |
| --- | --- | --- | --- | --- | --- | --- |
| all exact | 21 x 1 |  | 947244107 | 60,551 | 0 | 20.4 |
| all exact | 4 x 3 |  | 495460338 | 45,551 | 0 | 12.4 |
| all exact | 7 x 1 |  | 284799247 | 45,551 | 0 | 8.0 |
| all exact | 7 x 1 | amend 5% | 126495279 | 45,671 | 0 | 9.3 |
| all exact | 7 x 3 | amend 5% | 777720050 | 45,671 | 0 | 10.5 |
| drawn | 21 x 1 | amend 5% | 229707409 | 60,671 | 252 | 5.6 |
| drawn | 7 x 1 | amend 5% | 5396168 | 45,671 | 0 | 2.9 |
| exact | 10 x 1 |  | 29307621 | 45,551 | 0 | 6.6 |
| exact | 21 x 1 | amend 5% | 310112163 | 60,671 | 0 | 14.2 |
| exact | 4 x 3 |  | 636566377 | 45,551 | 0 | 8.1 |
| exact | 7 x 1 |  | 370455477 | 45,551 | 0 | 7.6 |
| exact | 7 x 1 | own | 995192040 | 45,551 | 0 | 4.6 |
| exact | 7 x 3 |  | 776615514 | 45,551 | 0 | 13.5 |
| first amnesia | 7 x 3 |  | 858340672 | 45,551 | 0 | 9.7 |
| first behind | 7 x 2 |  | 171391894 | 45,551 | 0 | 4.0 |
| first blinds | 7 x 3 |  | 121860299 | 45,551 | 0 | 5.0 |
| first disks | 21 x 2 |  | 162794359 | 60,551 | 0 | 19.1 |
| first disks | 7 x 1 |  | 730542607 | 45,551 | 0 | 7.0 |
| first kills | 21 x 2 | amend 5% | 691999914 | 60,671 | 0 | 4.9 |
| first liars | 7 x 3 | own | 178900190 | 45,551 | 0 | 6.6 |
| first sealed | 7 x 2 |  | 126108919 | 45,551 | 555 | sealed |
| first twice | 7 x 2 |  | 997719883 | 45,551 | 0 | 6.7 |
| forge first | 7 x 3 |  | 971115383 | 47,051 | 0 | 5.8 |
| forge vouch | 21 x 1 |  | 209333554 | 62,051 | 0 | 5.4 |
| forge | 7 x 1 | amend 5% | 324926995 | 47,171 | 0 | 1.2 |
| hunt | 7 x 3 | amend 5% | 81369742 | 45,671 | 0 | 9.6 |
| seesaw | 7 x 3 |  | 772309707 | 45,551 | 0 | 6.1 |
| six stall | 21 x 1 |  | 599269312 | 188,051 | 0 | 12.8 |
| three slow | 21 x 1 | own | 490664079 | 150,551 | 83 | 12.6 |

**11. A workload that withdrew one row twice was reported as lost bids.** A withdrawal has no ciphertext, so both rows are the same bytes and one slot,
which was revealed once. The rehearsal's 10, 6 and 11 breaches of `saved` were as many as the repeated rows, and it failed `order` too. The new checker
made the same mistake about `order`, and passed those records once it took the second row for a resend. Such a workload is now refused (bcd5d56).

**12. The failures of `order` on separate machines did not recur on one clock.** Six stall and three slow each ran twice, at an eighth and a tenth
of the standard day. All 645,400 receipts had stamps inside their waits, by 3 ms or more. That fits drifting clocks as the cause, without proving it.
The day with slow disks was not repeated.

**13. Left alone: the slowest result took 25.5 s.** In first amnesia at 21 x 2 (seed 891532967, at e3e7ad3), 27 processes started at once at a load of 140.
The time counts from their launch, and 15 s of it passed before a quorum had reported.

## 2.0.0

The bid path, the close, the client, the links, the store's log, the opening and the tally were all rebuilt, so a model that had written none of them
wrote a new checker and a new workload generator, from the requirements and the file formats. The checker named the fault in each of 30 spoiled records.
It also wants each refusal's reason to be true, and ranks in real-time order inside every shard. It knows nothing of amendments, so none were sent.

It judged 66 days with 195,720 receipts, at 344aeb9, 8abfeb3 and 3d76054: all 37 named schedules and 14 of its own. 52 days had 7 validators, six had 9 or 10,
and eight had 21. Eight had several shards, and 26 had `--own-connections`. Its own days have bursts, silences, twin rows, poor accounts and amounts of 2^53.
**No record had a lost, late, altered or misranked bid, a wrong winner or a wrong cent. Three missed the 30 s** (finding 14).

| schedule, for 21 | what happens |
| --- | --- |
| amnesia | 7 are cut off. At the close 6 of the other 14 lose their disks and 7 more die, so the side that was cut off must report |
| forks, all lies | 6 equivocate, omit and take late bids while 7 others are away over the close; 6 tell every lie and one more dies |
| drift, wild clocks | every clock is up to 45 ms off; 6 clocks jump back and forth by up to a minute while 7 others are dead |
| exact, old then exact | 14 are up and one of them restarts; 6 return on old or empty disks and 7 others die |
| all restart, all exact | all are killed; at the close all are killed, and 14 return with 6 empty disks |
| flap, bounce, late cut, opening swap, drawn | as above |

The machine had 32 cores and a load of 45 to 204, and most days had under 7,000 bids. **So this says little about the rush, and nothing about speed.**
Days with liars or lost disks at 21 validators had 1,750 to 12,000 receipts each.

**14. Three days missed the 30 s, at a load of 174 to 204.** In opening swap (7 validators, seed 888059326) and old then exact (9, seed 258612476) a validator
that the quorum needed took 24 and 37 s from its launch to its first log line. Results came about 3 and 4 s after it voted again. In `kill_entry` (21, seed 322662794) nothing
restarted: every step was slow, from reports at 10 s to the result at 32 s, and no bid had a receipt before that. Load fits all three, but is proved only for the first two.
Later days of the same schedules, with other seeds, fewer bids and a load under 80, had results in 7, 0.6 and 1.4 s. The last of them had 7 validators in 3 shards.

**15. Left alone: `share_readers` stalls a small rehearsal, whose heaps are too small for it.** With seed 586286554 and 7 validators, 1,573 and then 812 of 3,750 bids missed the close.
The first guess was load. But each heap of 170 MB stayed about two thirds full after its collections, one process paused for 4.4 s in all, and the validators closed thousands of the
strangers' connections. With `--jvm-flag=-Xmx1g` the same day, at a load of 99, missed none and had no wait over 374 ms. A real validator has a heap of gigabytes.
Whether more readers can fill that in the same way was not tried.

**16. Left alone: on starved machines a bid that has been refused as busy can be overtaken until the close.** In `liars` (10 validators, seed 348323387) at a load of 151, nine bids sent
2 to 10 s before the close missed it while later ones got receipts. The likely cause is that a lane whose receipts are 600 ms late answers `BUSY`, and the client then waits longer each time.
At a load of 100 the same day missed none.

The same checker then ran new seeds at d998b84, where 26 days passed, and after the last fixes at 4c97efb, where 17 passed and one failed.

**17. Balances could not be read without a quorum.** In `no_quorum` (10 validators, seed 776692653), no 4 of the 6 survivors gave the same
balances. Nothing wrong was served, and the lots stayed sealed. A reader wanted a held figure that lies between two honest views,
which is sure only with 2(2q - n) - 1 answers. A bid stuck in the lanes of three survivors splits them three to three. It now takes the lower figure when validators say that they hear
no quorum. Liars could lower that, but such a read is already marked as one that cannot be relied on.

## The last changes to 2.0.0

After that check the client got a new transport and policy, batches got later aims, the last receipts came with the reports, and the shards became a tree.
The opening's share of the cores, recovery and room changed too. Another model that wrote none of it read the last checker, and taught it faults in single shards
and greedy accounts. It still caught 30 of 30 spoiled records, on one shard and on three. The model then wrote 14 schedules, and added a stream of tied bids
across the close to their days, one each millisecond from -300 to 100 ms.

**In 155 days with 1.33 million receipts, no record had a lost, late, altered or misranked bid, a wrong winner or a wrong cent.** One day missed the 30 s
(finding 19). One passing day showed a fault in the client that could keep good bids out (finding 18), which is mended.

| code | days | with 21 validators | with 2 to 8 shards | `--own-connections` | failed |
| --- | --- | --- | --- | --- | --- |
| a46ff9a7, c47ae5e3 and 3076495e: mostly the new schedules | 43 | 5 | 15 | 13 | 0 |
| a722e7bd: all 37 named schedules with new seeds, and refusers | 38 | 6 | 5 | 14 | 0 |
| 96d048de: all 37 again with new seeds, 2 repeats, and 26 random days | 65 | 11 | 16 | 34 | 1 |
| e23403df, which changed two timers for receipts and was reverted in 7f03ff56: partitions, hung links, wrong clocks and no quorum | 9 | 0 | 2 | 3 | 0 |

The other days had 7 to 12 validators. Each had 1,800 to 15,000 bids, and both checkers judged it. The load was 21 to 194 on 32 cores, and the processes were cold,
so **these days say nothing about speed**. One more workload was rightly refused for a value out of range, and passed once its generator was corrected.
The checker also passed two whole standard days from 21 separate machines at a722e7bd, one calm and one with 7 silent from 3 s before the close.
Each had 1.48 million receipts and no missed bid. Their results took 1.7 and 4.6 s.
Against 4 validators at e23403df, the command line of 1.2.0 enrolled and credited an account, listed lots, placed a bid and read the result and the winnings.

| schedule, for 21 | what happens |
| --- | --- |
| report amnesia | 7 are cut off. Just after the other 14 have acked with their reports, 6 of those lose their disks and 7 die |
| time travel | all die 15 to 200 ms after the close, and 6 return on old or empty disks with clocks that say that bidding is open |
| report liars | 6 omit, equivocate and take late bids, 7 are cut off over the close, and 7 die just after their reports |
| stutter, staggered | all are slowed or keep pausing for 12 to 90 ms, so batches miss their aims; clocks reach the close over 90 ms with only 14 up |
| cut makers, openers | groups of 7 pause or die in turn in the first second; 4 lie about the opening while 7 come and go and one runs slowly |
| recover twice | with an earlier auction to take over, 6 lose their disks and die again as they recover, and 7 more restart |
| transport | idle connections are forgotten, 6 sit on bids, links hang and one is silent |
| room | 6 fill their lanes, 3 accounts are greedy, and 7 restart near the close |
| tree, tree seesaw | 7 different validators are lost in each shard; two shards lose their quorums in turn |
| refusers | 6 clocks are a minute ahead, and the quorum is lost for 1.5 s (finding 18) |
| mixed | drawn at random from all of these faults, mostly within 1 s of the close |

The days of findings 15 and 17 now pass with their old seeds, and `share_readers` misses no bid with its small heaps.

**18. During an outage, a client sent a refused bid straight back to the validator that had refused it.** In `kill_leader` (12 validators, seed 548284738),
overdrawn bids sent up to 13 s before the close had no answer until the close, even when others had receipts in 130 ms. The first guess was load.
But a client that believes in an outage forgets whom it has tried, and a refusal earns no blame, so the refuser stayed its best choice. A liar or a fast clock could hold
a good bid in the same way. In a simulated rush with 6 false refusers and 1 s without a quorum, **914 of 1,908 good bids missed the close**, at up to 45 requests a bid.
A bid now passes over its refusers (fa5d619c), and that test in `ClientPolicyTest` misses none. On real processes, refusers (12 validators, seed 1234501) missed 10 bids before and none after.
Of two later such days with 9 validators, one missed none and one missed 2, with waits of up to 6.7 s at a load of 82.
Neither checker had failed such a day, because missed bids are a figure and not a promise.

**19. One day missed the 30 s, at a load of 124.** In recover twice (21 validators, seed 768123179), 13 processes were launched within a second or so after the close.
They took 11 to 18 s to write their first log lines, and a quorum was voting again at 25.2 s. The result came 6.8 s later, at 32.0 s. Both checkers count from the launch,
so both failed it, as in finding 14. It was not run again. Another seed with 21 validators took 7.8 s, at a load of 81.

**20. Left alone: on starved machines, bids that have waited long are still overtaken.** That is finding 16 again. On days whose median wait began at 2 s or more,
some bids waited 7 to 15 s while later ones had receipts much sooner, and some missed the close. The worst day, with 21 validators at a load of 115, missed 5,303 of its 11,920 bids.

### Tests that changed

Every test that changed after daa1f7b was read for a looser limit, an easier workload or a removal.

- Two bounds in `ClientPolicyTest` that had been loosened are back: 400 ms for sitters with notice, and more than 2 requests a bid as a silent slowdown begins.
- The test of a very slow cluster failed with one missed bid, and its slow spell was then shortened twice (457bf789, 964a7f3e). That was a weakening.
  Its first timing passes on the later code, and is restored (50b76fd3).
- The same test's bound on copies taken went from 1.1 to 1.3 for each bid, four minutes after it was written and had given 1.19. So the bound was fitted to the result.
  It can be defended: 1.1 was a guess that no promise or target rests on, and the test was renamed to claim less. The figure is now 1.10, just over the first bound, and 3.23 with
  the mechanism switched off. So the test still fails if the mechanism is lost.
- `RoomTest` no longer asserts that every account keeps its first 15 bids against 100 real depositors. It asserts that only the busiest lose any bid,
  which is stricter for small traders and silent about the first bids of the busiest.
- The tests of the brake on share work and of the HTTP/2 window went with those features.
- Two planted bugs were rewritten to follow the code, and still plant the same faults. The search for a quorum drops only a voice that a rival can always replace, so it stays exact.
  The cache of verdicts on blinds is keyed by the cluster's key and the hash of all that the proof covers, and the signature is checked outside it. These were read, and not run apart.

A standard day with greedy accounts and full lanes missed 658 bids on separate machines. All were on the 7 load hosts that had reached their limit of 20,000 open files,
and the other 7 missed none. That limit is the generator's, so three load processes on each host make a test that is at least as strict. With a new seed, that day missed 4.
The 4 are not explained. Nor are 22 misses in an earlier run at a722e7bd, on a host that stayed under its limit.

## The last changes to 3.0.0

Independent model testers wrote the scripts and checkers. 95a14b6b is the last change to the code, and differs from 94c6a9ab in one condition of `exchange ready`.

| check | commit | outcome |
| --- | --- | --- |
| a record under load and faults: 5 of 7, two shards, and one liar | 94c6a9ab | held, on 52 settled auctions and 13,480 entries with a receipt. It reports bids that miss the close, and does not fail on them |
| a running cluster of 2.0.0 with an open auction, upgraded by the changelog | 94c6a9ab | winners, balances, receipts and audits held |
| the whole day on 21 validators, 7 killed | 95a14b6b | no bid missed, results in 5.6 s, and the audit passed |
| the same, calm, three times | b076bcb1 | every promise held, and the one day that was audited passed |
| 7,500 bids on 4 validators in 32 shards, which is 128 processes, with no warm-up | 95a14b6b | every promise held, and no bid was missed |
| 76 scripts that had shown bugs of 2.0.0 | cbc54e38 | 74 pass. The others show the known issues of a hundred large accounts and of too many empty disks |
| five more that need many cores | 94c6a9ab | all pass. The one for old bids in an overload fails on fewer cores, which is a known issue |
| 5,371 new simulated days | b076bcb1 | every invariant held |

Two of the 76 are copies with an adapted set-up: [many lots](bugs/changes-and-lots-fill-heap.md) and [a receipt after a crash](bugs/receipt-lookup-after-crash.md).

The client that was written from 2.0.0's wire format alone fails its seven fault scenarios. It sends a second change with no revision, which is now refused, and its model has the old rule for deposits.
With one run at a time, every complaint was traced to those two, but for one missed bid that was sent 2.5 s before the close.

## Not checked here

Real power loss, several shards on separate machines, and traffic between validators. Secrecy is seen only in what is published.

## Why the limits stay

[The promises](../docs/promises.md) of 6.0.0 have these limits, each with a test that is expected to fail. No design can remove those of the first table.

| limit | why | test |
| --- | --- | --- |
| Seven liars can make honest validators sign a false result, or lose a bid. An [audit](../docs/auditor.md) shows the first, and [the receipt](../docs/auditor.md#my-bid-was-lost) proves the second. | Two quorums of 14 may share only those seven. | `LiarsTest` |
| After the close, six liars can read every bid once 8 honest validators are up, tell anyone some of them, and keep their own part back. The bids are fixed by then. | They may be 6 of the only 14, who must know the amounts to sign the result. | `LiarsTest` |
| If 14 disks are emptied at once, a bid can be lost, and the shard waits for good. With no liars, 13 lose nothing. | A receipt says that 14 validators have the bid, and they may be those. | `TooManyDisksTest` |
| Of equal bids that are on their way at the same time, a liar can choose which ranks first. It cannot see their amounts. | Whoever carries or orders a bid can delay it. | `AcksTest` |
| A cancellation, suspension or revocation that is given without a quorum may come too late. A cancellation is safe once 14 validators hold it, and the command says how many do. The others must also find a quorum by 10 s after the close. | Validators that have not heard of it cannot tell it from none, and must publish. | `CancellationsTest` |
| After its listed close, a cancelled auction's bids are safe from 6 validators and not 13, until every honest one has logged the cancellation. `cancel` names those that have not. | One that missed it cannot tell 13 liars from an honest quorum. | `CancellationsTest` |
| If a suspension reached no validator and missed a close, its repeat on another machine names that close, but exits with 0. | Nothing there tells it from a first suspension after that close. | `MissedBarElsewhereTest` |

The rest could be narrowed, but break no promise.

| limit | why no promise covers it | test |
| --- | --- | --- |
| A bid that a program has voided with a false [key link](../docs/cryptography.md#key-links) is listed as standing if it is write-only, or if the link is in a second copy of a bid. | The key's holder signed that link against its own bid, and Gavel's clients make none. Whoever could check a write-only link could read that bid. | `UnhonouredReceiptsTest` |
| If two machines overspend, a charge under a credit limit can leave an acknowledged deposit in a later auction unfunded. | The funds cover only one of the two bids, and the result says truly which. Telling earlier would let validators test a sealed amount. | `UnhonouredReceiptsTest` |
| A liar can have a bid that was turned away for funds, room or its proof opened after the close, and have it count unless it is withdrawn. | The trader was told `unconfirmed`, and such a bid may count, provided that it counts whole. | `InsidersTest` |
| The bids on a withdrawn lot are opened with the rest, and a liar that kept its work from before a suspension or revocation can then read the barred bids. | That is after the close, and shows only what would have opened without the order. To sell a lot again with its bids unread, postpone. | `BarredBidsTest` |
| The exchange can tell single deposits and their times from `held`. | A deposit is no amount, and every validator must see it. | `InsidersTest` |
| In an auction that 1.2.0 listed, a wrong blind and a lost quorum let an observer compute some bids before the rest. | It takes a liar, and what observers can compute is promised only against crashes. The bids are fixed by then. | `BlindsTest` |
| Secrets are not wiped from the heap, so whoever can read a process's memory may find keys that it no longer uses. | That reader has the process's live keys too, and so counts as that process. | `SecretsInTheHeapTest` |
