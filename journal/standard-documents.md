# The standard documents

Grid operators send offered capacity, and traders' back offices send bids, as IEC 62325-451-3 documents. Gavel read none, and wrote no result that they could read.

## Where the codes live

A document names a product by two area EICs and a time, and a party by its EIC. The first design put all three codes in the listing and the ledger.

| question | options | chosen, and what it costs |
| --- | --- | --- |
| a lot's areas | two new fields of `Product`, or the existing `border` as `OUT>IN` | The border. It needs no change to the wire, the browser's client or Python, and `withdraw-lots --border` and the check for a resale work as they are |
| from a point to its lot | look it up in the listing, or derive the lot's name | Derive it. A document then becomes plain rows with no cluster, so `bid preview` works, and another day's document names no lot. Names are 51 characters long, and a CSV listing takes bid documents only if it uses them |
| an account's EIC | the ledger, or a file on each side | Files. Nothing that validators decide uses the code, and in the ledger it would be in every checkpoint, handover and balance. The exchange has to keep a register, and cannot prove from the log whose code is whose |
| reserves | options, or a second file | Only the file, since other users can read a command line |

## What an acknowledgement may say

A positive one needs the outcome `DONE` for every row. Three cases need care:

- A repeat after the close is refused, though its first sending stands. A rejection would be false, so a repeat that fails writes nothing.
- An unconfirmed outcome is neither. The file is deleted before the sending, so an earlier rejection of the same revision cannot be taken for the answer.
- `bid send` of revision 2 would leave a series that only revision 1 had, and still be "fully accepted". So a later revision must be set as a book.

A revision is recorded before it is sent, and forgotten if nothing was. A crash between the two costs a revision number.

A bid document has no curve type, so a missing position could mean no bid, or the bid before it. It is refused. A document with no time series names no auction and withdraws everything, so its period must contain one of the auction's lots.

## Checks

ENTSO-E's schemas state no terms, so they are not in the project, and the tests use documents of their own. By hand, on four validator processes, the Transparency Platform's document for Britain to Belgium on 2023-08-16 (10 points of curve type A03)
listed as 24 lots. Three acknowledgements, an allocation result, a total allocation result and the prices passed `xmllint` against the schemas. No real bid document was found, so the bids were model-written.

`benchmarks/documents-speed.py` times `bid preview`, from start to exit, on four cores of a busy machine, five runs each:

| points | seconds |
| --- | --- |
| 100 | 0.58 to 0.74 |
| 10,000 | 0.93 to 1.00 |
| 100,000 | 2.15 to 2.51 |

The other commands were timed once each, on four cores that they shared with four validators, at the lowest priority on a machine with a load of 60. So these are upper bounds.

| work | the standard day's size | ten times that |
| --- | --- | --- |
| reading a bid document alone, in a new JVM with no cache: 10,000 and 100,000 points | 0.48 to 0.54 s (three runs) | 1.2 s |
| `bid set` of those, to the acknowledgement | 7.9 s | 39 s |
| `exchange list` of 2,000 and 20,000 steps | 5.6 s, beside an open auction of 20,000 lots | 8.5 s |
| `account winnings --document` on 2,000 lots, for an account with 100,000 bids | 6.0 s | not run |
| making a total allocation result of 400,000 and 4,000,000 awards (`benchmarks/ResultDocumentsSpeed.java`) | 4.7 s for 350 MB | 51 s for 4.4 GB |

`exchange documents` itself ran only on 2,000 lots with one winner, in 1.8 s, since the rehearsal's lots have no borders.

## Not built

The desk and `bid put` refuse XML. The desk reads a file before it knows the auction, and its page sends rows, so the checks of auction and revision and the acknowledgement need a new call of its API.
A trader cannot keep one document for each border until a book can cover one border. No rights document is written after a curtailment.
