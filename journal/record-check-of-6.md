# A record of real clients, for 6.0.0

A model that wrote none of the product listed what the brief and the manual promise a trader, and wrote `cli/src/test/record` to check it. Earlier checkers of this kind were
scripts outside the project, and were lost. This one is test code in `cli`, so that it is compiled and linted with the rest.

Its first runs were starved, and show little. [Four later days](#four-days-on-a-quieter-machine) found no breach.

## The design

A published row does not say which instruction it came from. Giving each bid its own amount would tell, but leaves no ties, and a barred or incomplete row has no amount.
So each bid has its own deposit, and there are only 12 prices. The cost is that no price is ever confirmed unchanged.

Every call is recorded with its start, its end and its answer. What stands on a line must come from an instruction that had not ended when the last certain one began.
An instruction is certain if it was confirmed, or if its rows show that it counted. The same rule judges each `bid list` that claimed to be sure.
`CheckerTest` doctors a sound record in 30 ways, and each must break the promise that it names.

## The runs

Each had 7 validators with a quorum of 5, on 11 shared cores of a 32-core machine whose load was 120 to 190. Restarted validators came back too slowly for the schedule, so much of each day had no quorum.

| seed | at the close | calls | words confirmed, overridden, unconfirmed, refused, not sent | rows | result after the quorum | outcome |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 2 killed | 621 | 356, 43, 194, 140, 419 | 568 | 22.5 s | no breach |
| 1 | 3 paused for 12 s | 416 | 0, 0, 54, 132, 536 | 32 | 17.4 s | no breach |
| 2 | all killed | | | | | no record |

Seed 1 printed "Every promise held" with nothing confirmed, which is why the command now fails a day on which few bids counted. In seed 2 the suspension found no quorum in time and said so, as the manual allows.
The recorder took that for an error, and now records the account as not suspended. One try of seed 0 was lost to a wrong option in the recorder's audit, and a second of seed 2 was stopped to free the machine.

## The promises

| promise | in these runs |
| --- | --- |
| 1. Each receipt has one row, as it was sent, at its rank or earlier | held, for 480 receipts |
| 1. What is called refused never counts, and "nothing was sent" leaves no row | held |
| 2, 3. Nobody reads a bid early, and all open together | not reached. A record shows only that no result came without a quorum, and that barred and incomplete rows have no amount |
| 4. Winners, ties, clearing prices and ranks follow the rules, the same at every validator, and the audit passes | held |
| 5. Nothing counts that was given or stamped after the close | held |
| 6. Charges are right, and every deposit is freed | held. No row was unfunded, and real clients send no bid above its deposit or badly signed |
| 7. The result comes within 30 s of a quorum | held |
| 8. The latest instruction stands, lists are true, and a book counts whole | held in seed 0. Seed 1 confirmed no instruction |
| 9. A suspension voids the account's bids | held, for 10 rows |

No run had all validators killed or a split at the close and reached the checker. The recorder leaves out several shards, liars, wrong clocks, revocations, postponements, credit limits, equal shares,
confidential auctions, lines that follow from references, repeats of one command, the order of commands that overlap, and the desk, Python and TypeScript.

## Four days on a quieter machine

These ran on c3fb11d1, after the last change to the product, on 16 of the 32 cores and at a load of 50 to 160.

| seed | at the close | calls | receipts | result after the quorum | outcome |
| --- | --- | --- | --- | --- | --- |
| 0 | 2 killed | 6,428 | 7,363 | 2.5 s | no breach |
| 1 | 3 paused | 4,582 | 6,245 | 2.2 s | no breach |
| 2 | all killed | 5,191 | 7,383 | 9.2 s | **1,517 breaches of promise 1,** and others that follow from them |
| 3 | a split | 4,778 | 6,682 | 1.5 s | no breach |
| 2 again, on 8b945e3e | all killed | 5,117 | 7,242 | 8.3 s | no breach |

The failed record lacked every row of one lot and no other, though all seven validators priced that lot, its winner was charged, and the audit passed. The recorder had let `Reader.rows`, which calls its sink from several threads, fill a plain list.
The race is inferred, and was not reproduced. A second model reader checked that the reader cannot finish without a lot's rows, and that the fix left the checks as they were.

## With takeovers

A model that wrote none of the takeovers added them to seeds 4 to 7. The spare takes the wiped disk's place in the fault model. A day fails unless it ends with the spare voting, and the old machine running and superseded.

| seed | the takeover | at the close | receipts | result after the quorum | outcome |
| --- | --- | --- | --- | --- | --- |
| 2 | none | all killed | 2,891 | 11.8 s | no breach |
| 3 | none | a split | 3,420 | 3.0 s | no breach |
| 4 | `replace --gone` for a paused machine, which wakes after 16 s | 2 killed | 5,750 | 1.0 s | no breach |
| 5 | a fence that confirms a machine which is only paused | 3 paused | 2,089 | 7.6 s after the close | no breach |
| 6 | `replace` from a running machine | all killed | 3,045 | 27.9 s | no breach |
| 7 | as in 4, and the old machine wakes 0.5 s before the split | a split | 5,523 | 0.8 s | no breach |

These ran on 393d85c4, two at a time on 32 cores at a load of about 100 to 160. That is before 61358d64, which changes how a handover copies a cancelled auction. No recorded day cancels one.

Thirteen earlier days ran on earlier commits, most of them on four shared cores. All but three had under 1,000 counted bids, and none broke a promise about bids, winners or money. These did fail:

- **Seed 6 missed the 30 s three times,** with 32.4, 32.8 and 34.3 s. The checker counts from the command that starts the validators. The starved JVMs took about 20 s or more to listen, and each result came about 8 s after a quorum was voting. The limit was not changed. The pass above is its fourth try, and is close.
- **Seed 5's first result came "too early".** The schedule expected the quorum only when the paused machines woke, and the spare had brought it back. The schedule was wrong, and now counts the 30 s from the close, which is stricter.
- **One try of seed 7 gave no record.** At idle priority `replace --gone` started so late that the old machine had woken, and rightly refused.

No recorded day has liars, two spares, several shards, a placement, or a spare at the old machine's address. A rehearsal's split drops messages by validator, so it cannot part an old machine from its spare.

## Other changes that the same reader checked

This was by reading, with no new tests. It found no wrong answer and no leak.

| change | why it holds |
| --- | --- |
| seconded tallies | Eleven equal digests include five honest ones, and the statement has a domain of its own. No tally is stored, so the new statement breaks no old data |
| checks that give way, and shares that are asked again | They change when work is done. Whose word is taken, and when a share may leave, are as before |
| repeated rounds of a roll | A signer resends only what it signed for that call, with the tips and time that it noted when the call came |
| shared extracts and proofs of a delay | A leaf names its asker's key, so a roll with no heights cannot answer a keyed question. A proof only keeps a reader waiting, for up to 10 s past its time |
| settled auctions in a push | A signer counts the whole cut or leaves the auction out, and a client takes a missing holding for unknown |
| a cold command that reads once | Its extract was still asked for after the command was given |
| placements | An order has a block to itself, so a leader cannot slip one past the voters' consent behind another command |

The rule for one pool of room was reverted before it could be read.

## Why seed 6 is slow

It kills all eight processes 0.3 s before the close, and starts them 4 s later. The 30 s count from that command, so they include every JVM's start, on one machine.
A validator of the tarball with an almost empty store takes 6.7 to 7.3 core-seconds before it listens, in two starts, and it has no cache of classes as commands do. Eight then need about 56, beside 72 traders that retry.

| cores | load | until they listen | then until a result | in all |
| --- | --- | --- | --- | --- |
| 4, beside a build, on 6bd8f80c | 177 | 26 s | 19 s | **45.5 s, a breach** |
| 32 at low priority, on 101b31be | 130 | 15.5 s | 9.5 s | 25.0 s |

The first was starved, and had only 239 receipts. The other promises held in both.
So the three earlier failures measured the machine: the promise counts from when validators reach each other, which came under 20 s before each result. The check keeps the stricter count.

On 101b31be seed 5 passed too, with 4,781 receipts and its result 4.4 s after the close, and [its schedule has had its second reading](changed-tests.md#a-fourth-reader). Seed 3 on four cores had no breach, but only 194 receipts.

## The upgrade from 5.0.0

Four validators of f29b217f ran as eight processes in two shards, and settled one auction. With two more open, one of them by the megawatt under a credit limit, all eight were killed, and 0509ad1e started on their disks and the three traders' folders.
Balances and held deposits were the same, and 5.0.0's command was refused with its remedy. A repeated file placed nothing twice, a replacement and a withdrawal of old bids counted, and an old tie kept its order.
All three auctions passed a chained audit, and a receipt from 5.0.0 was `COUNTED`.

The fixtures of 6.0.0 were written at 64d07289. They have no added shard, moved process or spare, since those would keep their ports in the log or the store.

## After the last fixes

Seeds 0 to 7 ran once each on f783021e, two at a time on 32 cores, at a load of 85 to 110. **None had a breach,** in 27,180 calls with 32,894 receipts.

| seed | at the close | takeover | calls | receipts | result after the quorum |
| --- | --- | --- | --- | --- | --- |
| 0 | 2 killed | | 2,767 | 3,303 | 7.9 s |
| 1 | 3 paused | | 2,151 | 2,670 | 2.1 s |
| 2 | all killed | | 3,309 | 4,120 | 16.4 s |
| 3 | a split | | 3,565 | 4,366 | 0.9 s |
| 4 | 2 killed | said to be gone | 4,904 | 5,105 | 2.4 s |
| 5 | 3 paused | fenced | 3,716 | 4,804 | 4.3 s |
| 6 | all killed | handed over | 3,751 | 4,797 | 20.1 s |
| 7 | a split | said to be gone, near the close | 3,017 | 3,729 | 2.6 s |

In seed 0 one of the five survivors had been wiped, and began to vote under a second before the close. It had the cut's batches only after 6 s.

| the brief or the manual promises | in these days |
| --- | --- |
| an acknowledged bid is revealed exactly once, despite crashes, and a refused one never counts | held |
| fewer than a quorum cannot read a bid or a reserve | not shown by a record. `SecrecyTest` has it |
| bids open together, and with no quorum stay sealed | no result came before a lost quorum's return. What an observer could compute, and the deposits held meanwhile, are not recorded |
| every reader has the same winner, with ties to the earliest | held, at all seven validators and in the audit |
| late bids are refused | held |
| invalid bids are excluded and refunded | charges and freed deposits held, with three `unfunded` rows. Real clients send no bad signature and no bid above its deposit |
| results come within 30 s of a quorum | held |
| the latest instruction stands, lists are true, and a book counts whole | held |
| a suspension voids the account's bids | held. No day revokes a key |

These days have 7 validators, one shard and one clock, and no liars, postponement or credit limit.

On the same build, four real validators carried a postponement that reversed a border, after which `bid again` left that bid out. With one validator stopped and 1.6 million datagrams from a stranger in 8 s, three cold puts were saved in 0.9 to 1.1 s each.
A folder that first read the new listing after its settlement listed the book's outcome with exit code 0, and the audit passed.
