# The testers' bug scripts, on 5.0.0 and 6.0.0

**The problem.** Independent testers left 90 scripts, each of which plays one bug of a release before 4.0.0 on real processes. Formats and commands have changed since,
so a failure can be a regression, a deliberate break, or only a starved machine.

**The method.** Each script ran in a network namespace of its own, up to four at a time on 4 shared cores, at load averages of 60 to 190 on 32.
The builds were d46804c7 (A), 0f2f9d61 (B), 4f605bb0 (C) and 369d8d00 (D). Later commits were not covered, and the scripts' controls were not run. Exit code 2 means a failed set-up, and is no pass.

**The result.** 35 passed, 19 passed as adapted, 6 gave no verdict, and 30 did not run. None showed a wrong answer, though one of those with no verdict exited with 1. [The other 36](#the-other-36) were taken up later.

## Passed

| script | build |
| --- | --- |
| `admin-keys-inside-data` | D |
| `amount-column-holds-megawatts` | C |
| `client-correction-row-shares-reference` | B |
| `client-force-adds-bid-beside-unknown` | B |
| `client-full-disk-hides-bids` | B |
| `client-postponement-forgets-withdrawal` | C |
| `client-restored-replace-exits-0-unsent` | C |
| `client-restored-replace-refused-for-funds` | C |
| `client-unused-key-stops-bid-again` | C |
| `client-void-change-holds-deposit` | C |
| `client-withdrawn-bid-unfunds-standing-bid` | C |
| `files-date-read-as-amount` | D |
| `files-missing-locale-garbles-words` | D |
| `files-out-replaces-link-or-workbook` | D |
| `files-ragged-row-shifts-amount` | D |
| `files-same-sheet-bids-twice` | D |
| `files-shown-value-differs` | D |
| `files-sound-workbook-called-damaged` | D |
| `files-stray-quote-drops-rows` | D |
| `health-refuses-head` | D |
| `ledger-postpone-repeat-cancels-bids` | A |
| `ledger-refused-payout-paid-later` | A |
| `ledger-repeated-order-acts-twice` | A |
| `operator-hung-disk-looks-ready` | D |
| `other-collector-stops-commands` | D |
| `ready-counts-wrong-clock` | D |
| `receipt-by-lot-fails-after-archive` | C |
| `tls-inspection-unexplained` | D |
| `trader-again-undoes-changes-made-in-outage` | B |
| `trader-payout-unfunds-acknowledged-bid` | B |
| `trader-refused-bid-wins-without-liar` | B |
| `trader-restored-repeat-says-acknowledged` | B |
| `trader-restored-withdraw-says-no-bid` | B |
| `trader-withdraw-file-claims-success` | B |
| `withdraw-before-again-is-lost` | C |

## Passed as adapted

Only set-up steps changed, and no check of a bug did. Several scripts share the *outside client*, which was written for an old wire format.
Its copy seals entries of 376 bytes, dates its changes, takes the cluster's id from the file, and gives orders a height and listings the new tag.

| script | exit codes | adapted |
| --- | --- | --- |
| `api-copies-take-receipt-seats` | D: 0 | the outside client |
| `api-ts-result-gives-up` | D: 0 | only the path of `web/`, and the outside client |
| `client-backup-before-new-key` | B: 2, B: 0 | `--planned` |
| `client-closed-from-two-for-certified-bid` | B: 2, B: 0 | the receipt is lost with the cache, and not by a kill |
| `client-resend-leaves-void-withdrawal` | C: 2, C: 0 | it looks up the auction before the outage, since that read now fails without a quorum |
| `client-ts-counted-bid-refused-closed` | C: 2, C: 0 | only the path of `web/` |
| `client-winning-bid-has-no-receipt` | C: 0 | the receipt is lost with an older cache, and not by a kill |
| `lanes-known-4-split-acks-late` | D: 0 | the outside client |
| `log-cut-off-minority-refuses-good-bid` | C: 2, C: 0 | the outside client. The first run lacked `web/` |
| `log-many-lots-fill-heap` | C: 0 | the outside client |
| `log-payout-never-shown` | C: 0 | the outside client |
| `log-postpone-repeat-after-later-order` | C: 0 | the second `postpone` has `--id` |
| `log-same-close-out-of-order` | C: 0 | the outside client |
| `log-stale-list-hides-result` | C: 0 | the outside client |
| `old-key-reprice-unfunded` | C: 2, C: 0 | `--planned`. The first run reached the close during its set-up |
| `soak-cut-off-validators-refuse-bid` | D: 0 | its Java program lost the operations that it does not use |
| `soak-lost-batch-blocks-ready` | D: 0 | the outside client |
| `soak-own-entries-cached-empty` | D: 0 | it asks `/account-entries`, with the new question. Nothing checks that this is answered |
| `trader-again-skips-auction-of-other-copy` | A: 2, B: 0 | the second `postpone` has `--id` |

## The other 36

A model that wrote none of the fixes read each script's history beside the project's tests, and ran 20 of the scripts on 6db52f1e. They ran one at a time on 4 shared cores, at loads of 50 to 200, with no controls.
Fourteen passed, four failed as limits that are known, and two gave no verdict. Sixteen were only read.

### Run

The *load* is the scripts' Java program. Its copy seals bids and changes on dated lines with marks.

| script | exit code | adapted, and seen |
| --- | --- | --- |
| `admin-slow-orders-keep-commands-out` | 0 | the outside client |
| `api-hangup-freezes-http` | 0 | the same |
| `api-order-bodies-fill-heap` | 0 | the same |
| `api-queued-orders-fill-heap` | 0 | the same |
| `blocked-log-freezes-validator` | 0 | |
| `operator-unreadable-store-set-aside` | 0 | only its I/O error was run |
| `trader-cannot-use-proxy` | 0 | |
| `warm-up-outgrows-small-container` | 0 | it reached 385 MiB |
| `stress-changes-fill-heap` | 0 | the load, and heaps of 256 MiB filled to 92% of today's limit |
| `stress-colliding-withdrawals-stall-all` | 0 | the load gives 100,000 lines and marks one hash code. The result took 3 s |
| `stress-free-bids-in-later-auctions-fill-shard` | 0 | the load. The greedy account got 40 bids into each further auction. No test has eight auctions any more |
| `stress-known-1-full-shard-restart` | 0 | the load, with only 300,000 bids, so it shows little. The result took 26 s. `HeaderIndexTest` is marked for the cause |
| `stress-known-6-withdrawal-has-no-room` | 0 | the load. All 45,000 bids now fit, so the trigger is gone. `ChangesTest.withNoRoomLeftEveryBidCanBeLoweredAndWithdrawnWhateverItsDeposit` has the history |
| `stress-known-8-no-drain-after-outage` | 0 | none of 1,119 missed |
| `operator-known-bugs` | 0 and 1 | the outside client. Its `genesis` loses nothing. A quorum of disks replaced at once still stops the shard, as `TooManyDisksTest` is marked. Its third case was only read, in `ArchivesTest` |
| `stress-known-2-restarts-at-close` | 1 | 21 validators on those 4 cores gave no results in 30 s |
| `stress-known-7-old-bids-overtaken` | 1, twice | bids sent 19 s before the close missed, while 3,279 and 697 later ones counted. The rehearsal found 3,970 and 1,818 breaks of `progress`. The symptom is the known issue of an overload, but the cause was not traced |
| `stress-known-10-large-traders-shut-out` | 1 | the load. The trader got 1,537 of 3,750 in. `RoomTest` is marked for it |
| `client-known-16-old-client-pays-lowered-price` | 2 | a cluster that 4.0.0 made, so that 1.2.0 can read its file. The first bid gets no receipt, so the history cannot begin. See `RefusalsTest.aChangeInARetiredFormIsRefusedHoweverFarTheBookLagsAndHoweverLate` |
| `client-told-withdrawn-then-wins` | 2 | outages in place of its kill and pause. The replacement then lapses, and "withdrawn" is true. A replacement that had its read before the pause was not played, and no test was found with exactly that history |

### Only read

| script | test | how much of the history it has |
| --- | --- | --- |
| `admin-ready-counts-refilling` | `ReadinessTest` | all, with a lost message for the slow link |
| `admin-slow-refill-floods-its-link` | `SlowRefillTest` | all, in simulated time |
| `admin-slow-refill-left-to-archives` | `SlowRefillTest` | the same |
| `admin-trust-cannot-start-chain` | `AuditTest` | both parts, through the library |
| `api-unread-empty-replies` | `HeldRequestsTest` | one connection, which must be dropped |
| `client-list-trusts-refused-comparison` | `late-entries.txt`, `keys.txt`, `postponements.txt`, `PostponedArchiveTest` | the slow clock, the old key and a read that fails. The listing can no longer be archived. The script's earlier exit with 1 took a true list for an old one |
| `client-repeat-bids-in-successor` | `BidsAcrossHandoverTest` | all. It ends in the refusal of the name |
| `close-early-seal-runs-out-of-memory` | `HoardedCertificatesTest` | the cause, with a seal at the true close |
| `close-old-receipts-slow-all-bids` | `TimelyReceiptsTest` | two causes. Nothing times the others' receipts |
| `desk-file-refused-while-script-runs` | `meant.test.ts`, `PlannerTest` | all |
| `log-back-from-several-days-fills-heap` | `SmallHeapTest` | all, counting entries and not bytes |
| `newcomer-starves-in-rush` | `SlowClusterTest` | only the dialling of connected clients. No test starts a command on full cores. The script needs five cores, so it is still owed |
| `operator-second-successor-ceremony` | `AdministratorTest` | two ceremonies for one epoch and data folder, both by this release |
| `soak-receipt-lookup-pending-after-crash` | `TimelyReceiptsTest` | all, at one validator |
| `stress-known-19-small-heap` | `SmallHeapTest` | all, counting entries |
| `stress-refill-runs-out-of-memory` | `SmallHeapTest` | all its steps. It checks that owners are fetched in turn, and not the heap |

### Run again, or for the first time

These ran on ee62a713 (E) and cb1e7df5 (F), with no controls, on 4 cores that were not theirs alone. The machine's load was 90 to 160, and tests shared those cores in E's runs.

| script | exit code | seen, and its known issue |
| --- | --- | --- |
| `stress-known-2-restarts-at-close` | E: 1 | 21 validators acknowledged only 86 of 3,000 bids, so they were starved before any restart, and the run shows nothing of one. Its issue is the first under "Starts", with `HeaderIndexTest` |
| `stress-known-7-old-bids-overtaken` | E: 1, F: 1 | 9,616 and 7,360 of 10,105 early bids missed. In F some were sent 4 s before the slowing began, and 152 of 400 accounts got none in. That fits the issue of an overload, with `OverloadTest`, but the requests were not traced |
| `stress-known-10-large-traders-shut-out` | E: 1 | 1,537 of 3,750 again. It is the first issue under "Room", with `RoomTest` |
| `operator-known-bugs`, case 21 | E: 1 | no result once three of four disks were replaced at once. It is a limit of the promises, with `TooManyDisksTest` |
| `client-told-withdrawn-then-wins` | F: 2, F: 0 | A withdrawn bid can no longer be replaced, so the adapted script places a new one. The withdrawal's receipt is lost with the cache, and validators pause between the read and the sending. The repeat was acknowledged, and won |
| `newcomer-starves-in-rush` | F: 0 | all four commands had receipts, in 2.6 to 4.3 s. It ran smaller, with 4 validators on one core and 1,500 bids a second from 1,000 accounts. That size was not shown to fail on an old release |

The long soak and the outside client's own scenarios have not run.

## On 6.0.0

A model that had written none of 6.0.0 ran these on ea4b3522 (A) and 969cb414 (B), at load averages of 90 to 330 on 32 cores.

### An upgrade with auctions open

5.0.0's own command ran four validators and eleven accounts, and left three auctions open: one with deposits, one with a credit limit, and one that had been postponed.
They had further lines, unnamed steps, references, books, two books with no commit, plain and write-only bids from TypeScript, a planned change of key and a revocation.
Three folders each stored eight instructions in outages. None of those reached the cut by itself, so 6.0.0's desk delivered one folder's from a copy of it, and they counted while it had no answer. The checks ran on A, from copies of the disks.

| check | result |
| --- | --- |
| each bid is kept | the key alone lists the same bids, slots and stamps under both releases |
| each can be changed | 67 bids were each replaced from the old folder and from the key alone, and then withdrawn from one of the two. None of the 201 commands failed |
| none doubles | old files stop with 2 or stand already, with `--further` too. A book replaces the old lines, plain bids included, and says what ranks anew |
| stored instructions | they had their true states, except in [two cases](bugs/outage-entries-after-the-upgrade.md), which are fixed |
| a postponement into the new rules | `bid again` copies each readable bid once, and names the write-only ones |
| the close | in those three auctions and a new one, the 118 bids that counted were those that the lists showed, and every charge matched a separate sum. All four passed the audit, in a chain that 5.0.0 had begun |
| 5.0.0's programs | its command and its TypeScript client are told to upgrade, though its `exchange ready` still passes. Its validator is kept out, and the others' logs say to upgrade it. Once upgraded, it catches up |

5.0.0's validators do not refuse 6.0.0's command, and the bid that it placed there was kept.

### The scripts

The first seven are bugs of 5.0.0, and the other 53 are bugs that 5.0.0 had fixed. Each ran in a network namespace of its own, three to five at a time.
All end rightly, 11 of them as adapted, and one although it exits with 1. No check of a bug was changed.
Not run were 40 of the controls, `sealed-library-relists-confidential-as-public`, and the scripts of the sections above.

| script | exit codes | control | adapted, and seen |
| --- | --- | --- | --- |
| `desk-waits-on-dead-connections` | A: 0 | A: 0 | |
| `dataframe-index-is-ignored` | A: 0 | A: 0 | |
| `same-delivery-sold-twice` | A: 0 | A: 0 | |
| `receipt-by-slot-names-whole-book` | A: 0 | A: 0 | |
| `list-exits-0-while-nothing-counts` | A: 0 | A: 0 | |
| `audit-prints-false-sum` | A: 0 | A: 0 | |
| `book-counts-change-as-unchanged` | A: 0 | A: 0 | |
| `bidder-again-calls-standing-bid-overridden` | A: 0 | B: 0 | |
| `bidder-book-that-fits-is-refused` | A: 0 | B: 0 | |
| `bidder-exit-2-sends-stored-raise` | A: 0 | B: 0 | not adapted. The raise says that nothing was sent or stored |
| `bidder-heading-unit-is-ignored` | A: 0 | B: 0 | |
| `bidder-interrupted-book-blocks-next` | A: 2, A: 0 | B: 0 | its set-up accepts exit code 3 from a list, as a book may yet count |
| `bidder-known-bar-between-listings-voids-nothing` | A: 0 | not run | |
| `bidder-known-later-instruction-loses` | A: 2, A: 0 | B: 0 | the slow change stops with 2 and says to give it again, so it is given again |
| `bidder-known-list-of-other-auction-places-withdrawn` | A: 0 | not run | |
| `bidder-known-outage-price-lands-on-other-bid` | A: 0 | not run | not adapted. The change says that nothing was sent or stored |
| `bidder-known-second-place-joins-curve` | A: 0 | not run | |
| `bidder-known-undated-withdrawal-has-no-warning` | A: 1, A: 0 | B: 0 | the withdrawal says that nothing was sent or stored, so it is given again with the wrong clock. The close is 25 s later |
| `bidder-known-withdrawal-by-slot-misses-moved-bid` | A: 1, A: 0 | B: 0 | the outage ends after 7 s, since nothing is stored. A slot is refused, so the reference is given |
| `bidder-numbered-resend-doubles-step` | A: 0 | not run | |
| `bidder-own-book-blamed-on-another-machine` | A: 0 | not run | |
| `bidder-relisted-lot-revives-withdrawn-bid` | A: 0, B: 0 | not run | `--relist`. Without it the lots were gone, and the first pass showed nothing |
| `bidder-replace-calls-standing-bid-withdrawn` | A: 0 | not run | not adapted. The withdrawal says that nothing was sent or stored |
| `bidder-send-exits-0-for-row-that-is-out` | A: 0 | not run | |
| `bidder-standing-step-called-replaced` | A: 1 | B: 1 | not adapted. Both steps stand and win. Its single `bid place` is line 1 now, so it stops with 2 and sends nothing, which the script counts as the bug. The stop is right, but it says "replaced or withdrawn" and names no line |
| `bidder-withdrawal-file-takes-another-step` | A: 2, A: 0 | B: 0 | its set-up withdraws by line, since a slot is refused. The close is 15 s later |
| `connector-autumn-hour-refuses-book` | A: 0 | not run | |
| `connector-awards-gone-after-handover` | A: 2, A: 2, B: 0 | not run | the old validators `accept` the next cluster |
| `connector-board-ignores-handover` | A: 2, A: 2, B: 2, B: 0 | not run | the same |
| `connector-book-hides-pending-book` | A: 0 | not run | |
| `connector-book-lists-void-bids-after-result` | A: 2, B: 0 | not run | not adapted. The first run reached the close during its set-up |
| `connector-declined-book-counts` | A: 0 | not run | |
| `connector-desk-keeps-every-day-in-heap` | A: 2, B: 0 | not run | not adapted. The first run reached the close during its set-up |
| `connector-desk-overview-stale` | A: 0 | not run | |
| `connector-one-desk-overspends` | A: 0 | not run | |
| `connector-retry-with-iterator-withdraws-all` | A: 0 | not run | |
| `connector-timed-out-book-displaces-confirmed` | A: 0 | not run | |
| `connector-ts-stale-lines-stand` | A: 0 | not run | |
| `host-desk-logs-book-in-clear` | A: 0 | not run | |
| `host-paused-command-blocks-withdrawal` | A: 0 | not run | |
| `host-short-sleep-displaces-confirmed` | A: 0 | not run | |
| `host-slewed-clock-displaces-confirmed` | A: 2, B: 0 | B: 0 | it no longer waits for the change to be stored. The command says that nothing was |
| `host-two-programs-false-deadlock` | A: 1, B: 0 | B: 0 | each further bid has a line. Without one all were refused |
| `record-cancel-exits-0-and-auction-sells` | A: 0 | not run | |
| `record-delayed-book-undoes-withdrawal` | A: 0 | not run | |
| `record-held-suspension-takes-local-clock` | A: 0 | not run | |
| `record-missed-bar-exits-0` | A: 0 | not run | |
| `record-restart-renews-allowance` | A: 0 | not run | |
| `record-stale-lots-exit-0` | A: 0 | not run | |
| `sealed-again-tells-which-bids-exceed-a-bound` | A: 0 | not run | |
| `sealed-amount-in-process-list` | A: 0 | not run | |
| `sealed-anyone-reads-refused-payouts` | A: 0 | not run | |
| `sealed-cheapest-row-shows` | A: 0 | not run | |
| `sealed-confidential-proof-is-world-readable` | A: 0 | not run | |
| `sealed-desk-tells-exchange-the-amount` | A: 0 | not run | |
| `sealed-outage-change-derives-deposit-from-amount` | A: 0 | not run | |
| `sealed-python-gives-book-to-port-squatter` | A: 0 | not run | |
| `sealed-store-is-world-readable` | A: 0 | not run | |
| `sealed-unchanged-prices-show` | A: 0 | not run | |
| `sealed-write-only-bids-become-readable` | A: 2, B: 0 | B: 0 | the bid in the outage fails, and is given again afterwards |
