# The testers' bug scripts, after the switch to lines

**The problem.** Independent testers left 90 scripts, each of which plays one bug of an earlier release on real processes. Lines replaced the trader and the tally,
and broke some things on purpose. So a failure could be a regression, a deliberate break, or only a starved machine.

**The method.** Each script ran in a network namespace of its own, up to five at a time on 4 or 8 cores, at load averages of mostly 50 to 160 on 32.
The builds were 5d248a21 (A), 85f6f4f2 (B) and 79bea10d (C). Later commits were not covered, and the scripts' controls were not run. Exit code 2 means a failed set-up, and is no pass.

**The result.** 80 scripts ran, and none shows a wrong answer that 3.0.0 lacked.

## Passed in every run

| scripts | build | adapted |
| --- | --- | --- |
| 6 `api`, 4 `admin`, 4 `stress`, 2 `close`, 2 `operator`, `lanes-known-4-split-acks-late`, `soak-lost-batch-blocks-ready` | A | no |
| 8 `client`, 2 `trader`, `amount-column-holds-megawatts`, `ready-counts-wrong-clock`, `receipt-by-lot-fails-after-archive` | B | no |
| 8 `files`, 3 `ledger`, 3 `trader`, 2 `client`, `operator-second-successor-ceremony`, `stress-known-1-full-shard-restart`, `withdraw-before-again-is-lost` | C | no |
| 6 `log` | A, and two on C | orders have a height, listings the new tag, and a second `postpone` has `--id` |
| `soak-own-entries-cached-empty` | A | it asks `/account-entries`, with the new question |
| `soak-cut-off-validators-refuse-bid` | A | its Java program follows the renamed methods |
| `stress-colliding-withdrawals-stall-all`, `stress-changes-fill-heap` | A, C | changes are dated. The second filled 97% of a shard, half with replacements, and had no full collection |
| `old-key-reprice-unfunded`, `client-backup-before-new-key`, `trader-again-skips-auction-of-other-copy` | B and C | `--planned`, or `--id` |
| `client-repeat-bids-in-successor`, `client-known-16-old-client-pays-lowered-price` | B | the reused name and 1.2.0's replacement are now refused |
| `client-closed-from-two-for-certified-bid`, `client-winning-bid-has-no-receipt` | B | the receipt is lost with the cache, since the store has no numbered files |
| `client-told-withdrawn-then-wins` | B | the same. **Its check changed too:** the withdrawal may stand if no replacement was confirmed |
| `client-list-trusts-refused-comparison` | B | `--planned`. **Its check changed too:** a true list with exit code 0 passes |

## Not a clean pass

| script | exit codes | on 3.0.0 | reading |
| --- | --- | --- | --- |
| `admin-trust-cannot-start-chain` | A: 2, 0 | not run | "the machine is too slow" |
| `admin-slow-refill-left-to-archives` | A: 2, 0 | 0 | a listing took longer than the 5 s to its close |
| `desk-file-refused-while-script-runs` | B: 2. Adapted: 0 | not run | the desk's routes changed. The copy has **new checks**: 99 of 100 prices go at the first try, and the last can be overridden |
| `client-resend-leaves-void-withdrawal` | B: 2. C: 2. Adapted, C: 0 | 0 | B falsely said that a later instruction had won. C says that an earlier one may, and the set-up now accepts those words. As in 3.0.0, the withdrawal does not count |
| `trader-again-undoes-changes-made-in-outage` | with `--allow unread`, B: 0. C: 2. Adapted again, C: 0 | 0 | `bid again` now exits with 1 when it carries an undated change. The results are what the trader meant |
| `log-many-lots-fill-heap` | A: 2, 2. With three auctions, C: 0 | 2 | [lots take room](bugs/changes-and-lots-fill-heap.md): 161,289 and 166,843 receipts, against 161,351. My first guess, that lines had filled the heap, was wrong |
| `operator-known-bugs` | A: 0 for 22 and 34, and 1 for 21 | 1 for 21 | 21 [replaces too many disks](bugs/too-many-disks-replaced.md) |
| `soak-receipt-lookup-pending-after-crash` | A: 2, 2. C: 2, 2, 2 | 2 | "no quick receipt came" in a later attempt. Every attempt that got as far as the crash had its receipt again |
| `stress-known-8-no-drain-after-outage` | A: 1. C: 1, 0, 0, 0 | 0, 0, 0, 1 | it needs overload, and is still open. The last three of each alternated on the same cores |

## The outside client

It was written from an old wire format alone. Unchanged, it passes `leaks` (305 plain bids) and `calm` with 88 plain bids, on A.

Its full rush has undated changes, so a copy dates them and knows the new reasons. Its model is still that the first change to arrive wins, and I left that check alone, so the copy exits with 1.
Beside it, a model written from [the rules](../docs/results.md#the-rules) judged each honest row's standing, `replaces` and amount, and found no difference in any run.

| scenario | what failed, beside the old model | on 3.0.0 |
| --- | --- | --- |
| `calm`, A | nothing | 3,089 missed, on starved cores |
| `disks`, C, twice | nothing; then a refill took over 12 s | that refill too, and 72 missed |
| `withdrawals`, C, twice | 21 missed; then nothing | 64 missed |
| `kill`, C | it exited with 0, but proves nothing: sealing ended after the close | not run |

The design review's four attacks with old certificates pass on C. They first exited with 1 twice (three of them ran), until their changes were dated and their orders had a height. Their imports follow the moved classes.

## Not run

- Eight scripts of bugs that are still open: `newcomer-starves-in-rush`, `stress-known-10-large-traders-shut-out`, `blocked-log-freezes-validator`, `warm-up-outgrows-small-container`,
  `tls-inspection-unexplained`, `health-refuses-head`, `other-collector-stops-commands` and `trader-cannot-use-proxy`.
- For lack of time and cores: `stress-known-2-restarts-at-close`, `stress-known-7-old-bids-overtaken`, and the outside client's other scenarios.
- The long soak with random faults, whose checker has the old rules of results.
