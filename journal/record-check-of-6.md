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
