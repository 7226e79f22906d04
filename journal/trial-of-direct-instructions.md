# A trial of direct instructions

A model that had written none of the code worked from the manual against four validator processes, on 5513750a. It read the product's source only after its first finds, and for the Java signatures that the record needed.
No saved bid was lost, and every charge that was compared agreed with the published rows. Two answers were wrong, and are mended.

## What was tried

| area | through | cases |
| --- | --- | --- |
| bad input | `bid put`, the desk's API, Python | about 45: amounts, lines, clashing options and rows, empty files, unknown fields, a used-up generator, a `Gavel-Given` in the past and in the future |
| order | two desks and the command line | two folders taking turns on a line, puts between checked commands and books, eight threads, a desk paused with a put in its socket, and one paused for 21 s |
| orders of the exchange | a running desk, cold commands | planned key change, revocation, suspension, readmission, postponement, withdrawn and amended lots, a credit, a curtailment |
| overspending | two desks, a folder with only its key | under deposits and under a credit limit |
| reads from one validator | TypeScript and Python | each read the other's last bid at once, 48 times, while each validator in turn was paused and woken |
| the close | Python, TypeScript | 90 puts 30 ms apart, with one validator killed and one paused 155 ms before the close. The 28 that were saved won, and none of the 62 that were told of the close has a row |
| awards | `account winnings`, Python | whole and divisible lots, a confidential auction, a revoked key, a curtailment |

Not tried: the desk's page in a browser, a machine that really sleeps, lying validators, several shards, and direct instructions in auctions of earlier releases.

## Finds

| find | state |
| --- | --- |
| After a curtailment, Python's `awards()` and the desk's API gave the uncut MW and no refund for 15 to 35 s. The desk asked for curtailments only if its folder had heard of the end, which a program that only puts does not make it hear. The existing test made two reads first, which hid it | Mended by removing that condition. The test now curtails before those reads, and failed first. `/awards` on divisible lots now waits for the settlement, as the page and Python already did |
| Python's first put after a cancellation raised `NeedsAttention`, and only the next `Cancelled` | Mended, with a test that failed first. A refused put costs one more read |
| A put that validators refuse at the close raises `NeedsAttention`, and a later one `Declined` | The manual now says so. Its entry was stored and sent, which `Declined` would hide |
| A put of 50 that met a postponement was refused with "the auction was cancelled". `bid again` then placed 50 and not the saved 100, and 50 was charged. It was the trader's last word and `bid list` showed it as waiting, but the manual also says that a refused change leaves the old bid | Mended, with a test that failed first: the row is `WAITING`, as a checked command's is, and its reason names `bid again`. `UNCONFIRMED` would be false too, since the row is sure not to count in that listing |
| Under a credit limit, two desks with no page put 13,000 of exposure on 10,000 of funds. Puts 26 s later were saved with no alert, as was a cold `bid put`, and five bids ended `unfunded`. `bid list` did warn | Known issue, and the manual no longer says that every command warns. A desk could watch the account once it has taken a put |
| Eight threads that put one line got `BadInput` for 14 of 80 calls, and with books for 7 of 40. Forty calls in turn all passed | Known issue. The answer is true, but its kind says to correct the rows |
| A put of three rows that overspent raised `Unconfirmed` with only "it has no receipt yet", where other tries named the funds. A refused `bid put` begins "Not known to be saved" | Left. Neither is false |

## The record of real clients

`cli/src/test/record` gave no direct instruction. Now a third of its calls are: bids, withdrawals and books, through `Bids` and `bid put`, mixed with the checked ones on the same lines.
The checker holds a folder to its own order strictly. Between folders, a saved one must override what ended before the time in its answer, that time must be within the promised margin, and it counts as lasting a second.
Checked commands are judged among themselves as before. Each folder gives one call at a time, so the record has no puts that overlap within a folder.

| seed | commit | calls | direct | outcome |
| --- | --- | --- | --- | --- |
| 0, 1, 3 | main of 07:16 with the desk's mend | 634, 620, 556 | 200, 181, 166 | no breach, but under 1,000 bids counted, so the command failed. The machine's load was about 80 on 32 cores |
| 2 | the same | 1,747 | 548 | every promise held |
| 0, 1, 3 | 630553ea | 4,794, 3,574, 3,429 | 1,617, 1,134, 1,102 | every promise held |

The seeds ran side by side, from a copy of the build, with the script's own Java command.
