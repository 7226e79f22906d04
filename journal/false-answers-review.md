# Trying the false answers again

Release 1.2.0 could make a trader pay the wrong price, or tell a user something false, in 18 known ways. A model that wrote none
of the fixes gave the same commands to 1.2.0 and to the fixed code, each on local clusters of seven, with the desk in Chromium.

## What each release did

| case | 1.2.0 | now | test |
| --- | --- | --- | --- |
| 1,900, then 1,500 that is lost or arrives, then 900 | pays 1,900 or 1,500 | pays 900. A withdrawal that arrives first holds too | `RulesTest`, `LastInstructionTest` |
| a corrected file | both stand | refused, also under a new reference | `RepeatedBidsTest` |
| a restored folder | both stand, and a withdrawn bid reads `acknowledged` | refused, and the other bid is listed | `RestoredFolderTest` |
| a retry after the close | bids in the next auction | refused | `LateRepeatTest` |
| 16,000 of deposits from 10,000 | eight receipts | one file is refused | `AccountsTest` |
| a postponement with 3 of 7 down | the auction settles | it is cancelled | `LostQuorumTest`, `CancellationsTest` |
| a credit with no reference, a short payout | exit code 0, "done before (5000.00)" | refused; 10.00 paid and 4,990.00 not | `ExchangeOrdersTest` |
| a corrected reserve, an earlier close | exit code 0 | refused | `ExchangeOrdersTest` |
| a handover that is killed, then a second cluster's | the heir has no accounts, for good | the second is refused, and the first finishes | `HandoverTest` |
| an uncalculated reserve, and five ordinary files | listed; all five refused | refused; four read, and the `.ods` is told what to do | `SheetTest` |
| a bid that is held at the close, in TypeScript | three of the four new tests fail | they pass | `client.test.ts` |
| the desk | "New", "Keep it", "No receipt yet", no word of the quorum, and a reload switches auction | each is right | `desk.test.ts` |
| a clock 3 hours fast | 7 of 7 ready | 6 of 7, and 7 again once the auction has ended | `WatchingTest` |
| a lone audit | `PASSED` | `UNCHAINED`, also if the chain skips an auction | `AuditTest` |
| `/metrics` on the API port | 200 | 404 | `WatchingTest` |
| a refill over a 1.2 s round trip | not done after 120 s | done within 20 s | `FetcherTest`, `TallyingTest` |
| a read straight after a handover | not reproduced in one try | right | `ReadBarrierTest` |
| a cut write-ahead log | not tried | that process logs the loss, and the bid wins | `PrefixTest` |

The desk's tests all fail on 1.2.0, but some only for want of a label, so its row comes from reading the pages of both releases.
The Java client's cases that need liars were not tried outside their tests. The first case needs a program: 1.2.0's command line
delivered the 1,500 first.

## More of the kind

| fault | fix | why that one |
| --- | --- | --- |
| Validators without a quorum gave balances, payouts and "no such auction" as if current | They mark the reply. Commands that show the ledger say so and exit with 3, and an absence is no refusal | Refusing such reads would stop the exchange finding the auction that it must cancel. Status 203 would break older clients. Asking for statuses beside the read would judge other validators than those that answered |
| `exchange cancel NAME`, given again, cancelled the next auction of that name | It needs the id if its words could have meant an earlier one | It is the traders' rule, and needs no record of the first try |
| Enrolling the traders' own files again, which have no deposit column, cleared every flat deposit | The command keeps them unless the column is there | Stored enrolments keep their meaning, so the ledger's rule stays |
| `cluster status` called a refilling process ready | It shows the process's health | |
| Nothing compared TypeScript's hash of a roster's predecessor with Java's | A shared vector. They agreed | |

## Judged and left

- **Reserves are sealed deterministically.** Each r and s comes from a hash of the exchange's secret key, the auction and every
  reserve, so nothing is shared between lots, corrections or auctions, and to 13 validators it is as good as random. Whoever has that key can
  check a guess at the whole list, which is easy for one lot or for yesterday's reserves. Any way for a key holder to tell a repeat from a
  correction gives the same power, and the key already moves all money. The other danger is a release that draws the same
  randomness in another order, so `ReserveSealingTest` pins the bytes.
- **"Closed" is believed from two validators,** but only once the client's own clock has passed the close, and a copy that may have
  been taken is still asked after. To lose a timely bid takes two liars and a trader's clock that is fast.
- **A successor's audit chain begins on trust.** It says so, and never reads as a plain pass.
- **`cluster up` waits in vain for a process that has sealed early,** since that one is no longer ready. It serves only local trials.

## The write-ahead log

I read it for a lost confirmed write and found none. An action runs only after a sync that covers every earlier record. A record is
overwritten only once the flushed tables name a later position. Each start changes the salt and flushes before it takes a
write, so nothing from beyond a torn record comes back.

## Changed tests

| test | verdict |
| --- | --- |
| `WorkloadTest` | The rule that it checked is gone, since a second withdrawal is now a revision. The new one pins each change's target |
| `RefillTest` | Stricter. "Not idle without the result" has moved to two other cases |
| `OffersTest` | The same assertion, and a late offer besides. It now stands in for the pool's call to `onHeld`, which no unit test covers. Losing that call would cost only copies |
| `StoreTest`, `PrefixTest` | Each of the four cases has a stricter heir, except the one about the deleted `Gap`. A cut `MANIFEST` now keeps the data |
| `HandoverTest` | The old refusal is still tested, with a second true heir |
| `PostponeTest` | `--earlier` is only where the new close is sooner. The refusal has its own test |
| `AdministratorTest` | As strict: exactly one check may fail. No test here sees `doctor` exit with 0 |
| `vectors.test.ts` | The same verdicts. A failure that may have delivered a copy is tested in `client.test.ts` |
