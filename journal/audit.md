# The audit: naming a bid, not a batch

## The problem

"Any changed, dropped or added bid is named." A batch is certified by its Merkle root, and a root shows only that
something in up to 2,048 entries differs. A dropped entry also shifts every later one in its lane, which breaks every
later root and every later chunk's proof.

## Options

| option | verdict |
| --- | --- |
| export each entry's leaf beside it | exact, for 10% more bytes. But whoever edits an entry can edit its leaf, and a dropped leaf does not say whose bid it was. The rows would still be needed |
| a diff library over slots | Myers' algorithm is quadratic in the differences, and a damaged file can differ everywhere |
| walk the lane beside the signed rows (kept) | the rows are in the export anyway, are signed, and give each place its slot, account and lot. One pass |

I built only the last. The rows do not cover a spare copy of a slot, or the bytes of a signature that was bad to begin
with. When only those differ, the audit lists the few such entries in the batch whose root fails.

Entries are exported raw, apart from their headers. Inside the codec, one bad version byte would make the whole file
unreadable, with no bid named.

The other direction is a quorum that signs false rows. There the audit makes the rows itself and compares by slot. The
tests forge both with the validators' real keys.

## The export verifies as it goes

Downloading and leaving all checks to the audit would be quicker, but one dishonest validator could then make an honest
auction fail its audit. So the export checks each batch against the cut and each chunk against its proof, and asks
elsewhere on a failure. It costs nearly a second audit: 105 processor-seconds against about 125.

## Who may export

I had planned public routes. But funds decide statuses, so the audit replays the ledger, and that holds every account's
balance, which the API otherwise shows only to its owner and the exchange. The log's routes therefore take the
exchange's pass. `gavel audit pass` exists so that the exchange need not hand over its key.

## What it shares with the validators

It runs the same `Standings` and `Ledger` as they do, so it catches a false result and not a wrong rule. The rules are
checked by a naive model and by the rehearsal's checker, which share no code with them. The money step adds the rows up
by account in its own code.

## Measured

The target was 60 s on 32 cores. The first version took 10 to 16 s on a machine that was already overloaded, with a
4-validator day, so I tuned nothing. With one bid altered, one proof altered, one bid dropped and one added in a lane
of that export, it named exactly those four in 14 s.

## A second look, at the audit and the readers

I traced each thing reported as verified to the check that binds it, and forged the gaps with the validators' real keys.

| found | cause | now |
| --- | --- | --- |
| swapped reserves passed, and so did swapped lots | an auction listed before the previous settlement came from the snapshot, with no signature of the exchange, and its listing was not held against its id | the export starts before the listing, and the listing must hash to the id. Exporting the one listing block would be smaller, but is a new file |
| the starting balances and keys are a quorum's word, and the manual did not say so | a quorum can sign two checkpoints at one height | the report names both ends, so audits chain. Replaying from block 1 would grow with the years |
| a winner that is no account crashed the audit and the receipt check | the ledger looks winners up unchecked | a `log` finding |
| asked for one auction, both clients took a true answer about another from 2q - n liars, and would seal until its close | the answer was held against its own listing only | it must have the name or id asked for |

Tried, and caught already: pages, batches and the log left out, repeated, reversed, or taken from the other shard or
auction, and openings and balances from elsewhere. None of these turned a true receipt into `LOST` or `FALSE_RECEIPT`.

Read, with nothing found: repeated signers, a proof for another lot, shard or cluster, the completeness of rows in both
clients, and amounts in TypeScript, which are `bigint` wherever they are compared, added or printed. The board does not
hold an auction's name and close against the listing. Its validator serves the page too, so I only corrected the manual.

## Chaining audits

The report named its first and last checkpoint and left the comparison to the auditor, yet printed `PASSED` either way.
Comparing the two ends is also not enough. An auction that is listed before the previous one settles has an export that starts two
checkpoints back, and replays the previous result on a quorum's word. A cluster of a later epoch starts at block 1 with inherited
balances, which the report called "the start of the log".

| option | verdict |
| --- | --- |
| take the previous report, and compare its `To` | fails for the overlapping auctions above, which need two earlier reports or more |
| take the previous export, and audit it again | proves one step only, at twice the time |
| one file of all passed audits, by height (kept) | about 300 bytes an auction. A block's digest covers the log before it, so a second log shows too |

I built only the last. An unchained audit exits with 3, because a script reads only the exit code. `--trust` exists so that
an auditor who joins late, or after a handover, can still start a chain, and its verdict is never the plain one. Proving a handover
would need an export of the old log's last blocks, which is not built.

## What a reader can verify without an audit

Each needs only the cluster file and one validator's answer.

| claim | evidence | check |
| --- | --- | --- |
| an order's outcome | the block's `Commit` | `commit.outcome(cluster, order)` |
| a listing | the `Listing`, and the commit at `listedAt` | `commit.provesListed(cluster, listing.id(cluster))` |
| a cancellation and its reason | the commit at `endedAt` | `commit.cancellation(cluster, auction)` |
| the accounts, cuts and result of a settled auction | a `History`: a certified snapshot and the blocks after it | `history.replay(cluster).lastSettled()` |

## The table of orders

`audit orders` gives an order a row for each account or lot that it names. With `--json`, it and `audit rows` print an array with an object of strings for each row.

| column of `orders` | meaning |
| --- | --- |
| `block` | the order's place in the log. Exports can overlap, so count each block once |
| `issued`, `signed_by` | the exchange's own clock, and its keys by name and first digits |
| `order`, `outcome`, `why` | its kind, and `applied`, `repeated`, `refused` or `crossed`. Sum only what is `applied` |
| `reference`, `account`, `amount` | a credit, a curtailment's refund, or a payout as ordered. Charges may have left less to pay |
| `deposit`, `key`, `auction_name`, `close`, `lot`, `mw`, `detail`, `auction` | whatever else it asks. `detail` has a cancellation's reason |
