# New listings take only dated entries with no condition

## The problem

Three known faults came from forms of entry that existed so that a client could send without a read, or without the time.

| fault | how it was known |
| --- | --- |
| [A plain bid outlives a book](bugs/plain-bid-outlives-sweeps.md), and can win | two marked histories |
| Validators [hold too much](bugs/outage-prices-hold-the-largest-deposit.md) for conditional changes, and [let a bid pass its allowance](bugs/lapsed-change-lends-allowance.md) | two marked tests of `Book` |
| [One account's marks delay the result](bugs/one-accounts-marks-delay-the-result.md) | rows 23 s after the close, with 5 million entries |

Once the trader sealed nothing without the validators' time, no client of Gavel needed these forms.

## The options

| option | outcome |
| --- | --- |
| order a plain bid by its stamp | built earlier and taken back, since lists became false |
| have `Book` replay a line's history at each late entry | not built. One entry could cost a whole lot's judging |
| stop sealing the forms, and let validators take them | not built. Any program could still seal them, and any account could still send the marks |
| make them `void` in the tally | not built. They would have receipts and not count, and the tally and both clients would gain a rule |
| **refuse them, in a new edition** | chosen |

## The decision

In a listing of `V6`, a lane's owner refuses such an entry as `outdated_entry`, and a voter stores no uncertified batch that has one. Both ask `Entries.isAdmissible`.
A certificate needs 8 honest votes, so no liar gets one into a cut. If a whole quorum lies, the audit asks the same question of the cut, and fails.

The tally gained no rule. A mark ends bids in `V5` alone, so `V6` runs the code of `V4` on fewer forms. All of that code stays, since open auctions and old exports need it.

- **No new reason.** `outdated_entry` already meant a form that only an earlier release made, and every client knows that it is final. Its text now says what to do.
- **No new snapshot version.** The height of the adoption is an added field that takes no bytes when empty, so old logs lead to the same checkpoints.
- **`Sealer` has lost the forms.** `legacy.EarlierSealer` seals them for the simulator and for tests. Tools that sent plain bids give each bid a random line. The standard day already had lines, and only its withdrawals by mark became withdrawals of their lines.

## Wrong guesses

- The first rule refused only the revision 2^16. But 5.0.0 gave each numbered line an undated revision of its own, up to 2^17 - 1, so the first date is 2^17.
  An undated entry that 5.0.0 put just above a dated one looks dated, and is taken. A book ends it as it ends any other.
- The marked test of marks was expected to pass under `V6`, and did not. It asked that the job after the close grow more slowly than the entries, but funding an account that has overspent takes 29 steps an entry with no mark at all.
  It now compares the same 32,000 bids with and without a mark: both take 0.93 million steps under `V6`, and the marked ones 14.2 million under `V5`.

## What is left

An auction of `V5` that is open at the upgrade keeps all three faults until it closes. In any auction, a key that has sent a sweep still has its lines judged one by one in that job.

## Tests

`OutdatedEntriesTest` gives nine such entries to an owner and to a voter, under both editions. `EarlierFormsTest` upgrades real validators with an auction open, audits both auctions, and has a quorum lie.
The simulator's liars smuggle the forms. Two planted bugs show that it notices a vote for one, and a mark that ends a bid.
