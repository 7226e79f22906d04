# A standby machine could not withdraw in time

**Found by** an independent model tester of load.

**How it showed.** An account had set a book of 25,000 rows 40 times. A folder made from its key was still reading 85 s into a withdrawal, and the bid won.

**Cause.** A read fetched, verified, decrypted and looked up every row of every book, though all but the last were swept.

**Fix.** A question may name a revision, below which validators leave out the members of sets. A read that finds over 4,096 unknown entries begins again without any members, and so sees the commits. It then reads from the latest book.
`Skipping` accepts that only if the book is whole and its commit has a receipt, and otherwise tries the one before. A liar can therefore hide nothing. A validator of 4.0.0 ignores the revision, which is slow but right.

Letting each validator choose the latest book would save a round trip. But its index has unchecked entries, so a forged commit could make an honest validator leave out what stands.

**Cost.** Validators keep 8 more bytes for each indexed entry. A read of many unknown entries takes two more rounds. A folder that skipped cannot tell how early an unchanged row ranks in a tie, and its list says so.

**The second round.** An independent model tester of the trader found two more ways, and two were known.

| what still read or waited | fix |
| --- | --- |
| A folder that had read once gave its read 3 s, failed by what it knew, and lost the read with its process. | Such a command waits for its read unless no quorum even gives the time. |
| It sent a conditional change after 1 s, and every folder then read all the books since that change's bid. | A command whose read brings whole books waits for it, until 10 s before the close. A condition stops mattering once a later word or book has ended it. |
| `bid place` read every book, to know a repeat. | The question names the request's lots, whose rows are not left out. Rows below a whole later book need not make up their own. |
| Any command after a postponement read the cancelled listing whole, from validators or from its own disk. | It skips there too. A cancelled listing gives no receipts, so it reads two whole books, in case another machine does not see the last. |

**The third round.**

| what still read all | fix |
| --- | --- |
| A new folder after the settlement, when no commit has a receipt. | The rows of the book's members show that it counts. |
| A history of books that were never committed. The folder counted earlier rows by their commits, and found few. | It reads from the latest book first, and then tries for the rest only up to a limit. That takes one more round. |
| TypeScript's `lines`. | It skips as Java does, and reads all only if a bid is unfunded, since earlier ranks can decide which. |

**Not fixed.** A repeat can only be told by the past of its lot, so a file on every lot still reads all. Validators cannot pick the rows that a file repeats, since they must not learn which amounts are equal. A folder that holds the earlier books reads them from its disk for `bid list`,
for a name that finds nothing, and for a row that one of them had. No book is skipped that is later than a plain bid, or than the bid of a conditional change that may still stand. Entries outside sets are never skipped:
an overridden one may have ended a bid on another line by its mark, or passed its mark on, so no single later entry shows that it can be left out.

Nor are the stopped books above the last committed one, since a commit may yet come. An independent model tester re-priced 25,000 bids 40 times in each of these two ways.
A new folder had then not withdrawn a bid after 150 s and 30 GB, or after 90 s with 4 GB.

**The fourth round.** A withdrawal no longer waits for those. With `set`, a question leaves out single entries and stopped books too, except on the lots that it names. A command that only withdraws, and finds over 4,096 unknown entries,
makes a `NarrowRead`: those lots, the commits, the plain bids and the last book. An empty book reads what is dated since its request in place of any lot, since it sweeps the rest.
If under 4,096 entries are left besides, it reads them as before.

- Only a process that exists for one request does this (`Focus`). A desk or a program shares its reads among requests that need the funds.
- A folder that has read so is like one that last read at the book. The command gives no word on funds, dates no earlier stored change, and says that it has read a part.
- At first it asked for each committed set in a round of its own. An independent model tester's 500 small sets then took over 100 s, where the whole read took 16. It now asks so for three, and for the rest at once.
- A bare word is taken for a lot only if that lot has a bid. A whole read could then differ only by calling it ambiguous.
- In a full shard an earlier empty book stands in for the new one. That may not end the unread bids, so the command then reads all.

With the tester's million changes, the withdrawal took 35 s and the empty book 14 s, with a load of 170 on 32 cores, and both exited with 0. With the stopped books they took 10 and 7 s, and the withdrawal exited with 1, since a stopped book could still change that lot. An empty book's count of withdrawn bids can then be too low or too high.
Lists, new bids, replacements and cancelled listings still read all, since funds, repeats and waiting bids depend on every lot.

No fix was built for `bid send`. Whether a row is a repeat depends on the secret amount of every earlier row on its lot, and validators may not select by that, so the folder must fetch something for each.
A sealed summary in every book would be smaller than the rows, but would grow with them, and needs a new format.

**Tests.** `StandbyTest`, `WarmStandbyTest` and `skipping.test.ts`.

On four busy cores the tester's script needed a later close to set its 40 books. The withdrawal then took 6 s.
