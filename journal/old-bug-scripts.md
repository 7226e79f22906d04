# The testers' older bug scripts, on 5.0.0

**The problem.** Independent testers left 90 scripts, each of which plays one bug of a release before 4.0.0 on real processes. Formats and commands have changed since,
so a failure can be a regression, a deliberate break, or only a starved machine.

**The method.** Each script ran in a network namespace of its own, up to four at a time on 4 shared cores, at load averages of 60 to 190 on 32.
The builds were d46804c7 (A), 0f2f9d61 (B), 4f605bb0 (C) and 369d8d00 (D). Later commits were not covered, and the scripts' controls were not run. Exit code 2 means a failed set-up, and is no pass.

**The result.** 35 passed, 19 passed as adapted, 6 gave no verdict, and 30 did not run. None showed a wrong answer, though one of those with no verdict exited with 1.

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

## No verdict

| script | exit codes | why |
| --- | --- | --- |
| `client-known-16-old-client-pays-lowered-price` | C: 2 | it needs a build of 1.2.0 |
| `client-list-trusts-refused-comparison` | C: 1 | with `--planned`. It takes any exit with 0 for an old copy, but the list under a slow clock was the true one. Its other two cases passed, though nothing could be archived |
| `client-repeat-bids-in-successor` | C: 2 | the successor refuses the reused name, so the history cannot happen |
| `client-told-withdrawn-then-wins` | C: 2 | it times its kill and pause by files that no longer exist |
| `desk-file-refused-while-script-runs` | C: 2 | the desk's routes have changed |
| `log-back-from-several-days-fills-heap` | C: stopped | stopped after 480 s |

## Not run

There was no time for these. Those about lost bids and money went first. Nor did the long soak or the outside client's own scenarios run.

- `admin-ready-counts-refilling`
- `admin-slow-orders-keep-commands-out`
- `admin-slow-refill-floods-its-link`
- `admin-slow-refill-left-to-archives`
- `admin-trust-cannot-start-chain`
- `api-hangup-freezes-http`
- `api-order-bodies-fill-heap`
- `api-queued-orders-fill-heap`
- `api-unread-empty-replies`
- `blocked-log-freezes-validator`
- `close-early-seal-runs-out-of-memory`
- `close-old-receipts-slow-all-bids`
- `newcomer-starves-in-rush`
- `operator-known-bugs`
- `operator-second-successor-ceremony`
- `operator-unreadable-store-set-aside`
- `soak-receipt-lookup-pending-after-crash`
- `stress-changes-fill-heap`
- `stress-colliding-withdrawals-stall-all`
- `stress-free-bids-in-later-auctions-fill-shard`
- `stress-known-1-full-shard-restart`
- `stress-known-10-large-traders-shut-out`
- `stress-known-19-small-heap`
- `stress-known-2-restarts-at-close`
- `stress-known-6-withdrawal-has-no-room`
- `stress-known-7-old-bids-overtaken`
- `stress-known-8-no-drain-after-outage`
- `stress-refill-runs-out-of-memory`
- `trader-cannot-use-proxy`
- `warm-up-outgrows-small-container`
