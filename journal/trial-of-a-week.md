# A week, and the administrators' changes, from the manual

A model tester that wrote none of the code ran the tarball of 8cd11d80 by the manual, on four validators that shared four busy cores. It kept its own record of what each
trader meant, cleared every lot by [the rules](../docs/results.md#divisible-lots) in its own program, and compared. It found no lost bid, and no wrong award, charge or balance.

## What was played

Each auction had 72 lots on three borders from an offered-capacity document, and 260 to 450 rows. A firm of three set books for their borders at one desk, a second account
used Python and pandas, and a third sent bid documents. The desks and the board ran from first to last. One validator's keys, two of the exchange's and the firm's were encrypted.

| part | what happened |
| --- | --- |
| keys | a root of 2 of 3, four granted keys, and a payout under two signatures. Keys without the role were refused |
| seven days of 80 s under `exchange run` | a plain day, an amendment with a revised bid document, a postponement with `bid again`, a missing file with a `kill -9` of the command, and a curtailment of the second day |
| UDP dropped by nftables | from the middle of day 6, and for all of the next two auctions. 15 puts took 97 to 219 ms before, and 106 to 260 ms after, on full cores |
| 1 shard to 3, with two pins | the next auction had rows in all three, and old ones still exported and audited |
| a shard's quorum killed 2 s before the close | `auction results`, `doctor`, the board and the metrics named the shard and both validators. The result came 4 s after `replace --gone` |
| one process paused and one killed, 7 s before the close | the spare's fence ran after 1.4 s, a put that began at the fault was saved after 2.7 s, and the result came 1.3 s after the close |
| a running machine of shard 0 replaced during bidding | a second validator was then killed, and the auction settled |
| 3 shards to 2 | a confidential auction under a credit limit settled. An auction of the removed shard audited again after `unarchive` |

All 11 settled auctions were compared in Python's awards, the calendar's files of awards and settlements, and `audit rows`, and each passed a regulator's chained audit. One's calendar files
were not yet written when it was checked, and were not compared. The balances agreed to the cent after the seventh auction and the last. The four kinds of document that Gavel writes passed ENTSO-E's schemas, but their figures were not compared.

About 190 variants of a bid document, an amendment and a placement's two files gave the clean result or a refusal that named the cause. For 19 variants of `--level` only the first
difference was read, which was the count of auctions that the running calendar had raised.

## Finds

| find | cause | fix and test |
| --- | --- | --- |
| A new shard that waited for its order made about 125 connections and 250 log lines a second in each process. Each live process of shard 0 spent 40% of a core. | Shard 0 sent its hello before it refused the other's, so the dial counted as a success and reset the backoff. | The dialler speaks first, and an unknown shard gets no answer. Four such processes then made 54 connections in 10 s. `NetworkTest` |
| With two of a shard's four processes moved and one dead, `account show`, `exchange accounts` and `exchange placement` reported an outage in 6 of 7 tries. The shard had its quorum. | The old addresses had refused before the survivor told of the moves, and a round that hears too few is the last. | A round during which a move was learnt is repeated. `MovedValidatorTest`; not tried again on real processes |
| The manual's configs for a spare and a replacement were refused. | It spelt three fields in snake case. | `SpareConfigTest` reads the manual's example |
| `exchange send` of a placement went on saying "give the order again once this one has ended" after that auction had ended. | A signed order is decided once. | It says to draft it anew. `ExchangeKeysCommandsTest` |
| The firm's log showed a withdrawal from Python as `put`. | One word served for every direct instruction. | `FormTest` |

Two lesser ones were mended later: a trader's read in a removed shard (`PlacementTest`), and a column's name in a message (`CapacityCommandsTest`).

One mismatch was the record's. After a postponement, `bid again` copied three rows whose `put` had raised `Cancelled`. That is [the rule](../docs/trader.md#direct-instructions), which the Python page now mentions.

## Not tried

Sending from the desk's page, which was only read in Chromium; `revoke-key`; the alerts in Prometheus; systemd; warm validators; more than four validators; adding a removed shard again.

## A second trial, of what that left out

Another model tester ran the tarball of c3b40f26 on four validators, set up by the administrator's manual, on four shared cores.

| part | what happened |
| --- | --- |
| the desk's page in Chromium, as four named users | Typed bids, a file of new amounts, a preview of a border's book and the dialog did what they showed. Another border and a lot with no border were refused. Withdraw was disabled once a colleague had changed that bid. A book whose user lost the right after its preview was not sent |
| the page in an outage | Two users' replacements waited. One's rights were narrowed meanwhile, and only the other's was sent. Both pages and the log said so |
| 39 odd calls from Python and to the API | Empty, misspelt and foreign borders, another lot's slot or reference, and odd numbers and lines each got a refusal or the evident meaning |
| `revoke-key` | A colleague's key could not sign it. The revoked key's pass, its reads, its orders and a payout that it had co-signed were refused. With no quorum, two validators held a revocation, and a credit that the same key had sent meanwhile never acted. The audit named each signer |
| the unit | `systemd-analyze verify` of systemd 252 passes, and `security` gives 1.6. The validators wrote nothing to their config folders, which the unit makes read-only. **No running systemd was at hand** |

**One wrong bid.** A postponement kept a lot's name and reversed its border. `bid again` placed the old price there and exited with 0, and neither it nor `bid list` said anything.
Only a lot's kind and minutes were compared. A changed border, EIC or start now voids the bid too, in `WithdrawLotsTest`. Stopping at a slip was the other choice, but a void bid needs no new rule, and the trader sends its file again.

The seven scripts of 5.0.0's wrong answers, and their controls, all exited with 0 on 6bd8f80c and again on f783021e, unchanged and at the first try. The other wrong answers have histories in the oracle or tests of the page, and no script.
Ten times the standard day's bids was not timed for any command. Ten times its accounts, lots or points was, in each command's entry.
