# A firm of several people

In a trial as a trading firm, a program's `bid set` withdrew a colleague's bid on another border. Everybody held the one key, nobody could only read, and nothing said who had acted.

## A book for one border

| option | verdict |
| --- | --- |
| a whole book that copies the other borders' bids from its read | It overwrites whatever a colleague does between the read and the commit, which is the fault itself. Not built. |
| a sweep for each lot, and single bids | The close can fall between them and leave half a curve. Not built. |
| a set whose commit sweeps some lots | It would stop bids on their way, and let folders skip old books. It needs new rules in the tally, the book and the audit. Not built. |
| **a set with no sweep, which withdraws each line that its read shows and its file lacks** | Chosen. Validators have taken such sets since 5.0.0. It adds about 130 lines to `client.trader`. |

Three things were missing from the first design.

- **A set's rows do not say whether their commit will sweep.** Another machine had to take every uncommitted row for part of a whole book, so a colleague's command on any lot exited with 1 while a border's book was on its way.
  The tag now says it: its low 32 bits are set. A member that only marks the set would have cost an entry and a free line, and could arrive last.
  One whole book in 2^31 has such a tag by chance, and other machines then lack its warning until its commit. With the test of the tag taken out, the oracle objects at the colleague's first command.
- **No sweep ends a stopped book.** So the next book for the border also withdraws the lines of uncommitted rows there.
- **Funds kept for uncommitted books add up.** Of whole books only the largest can stand. Those of different borders all can.

The oracle has the verb `set_border`, modelled as one instruction for several lines. 8,720 generated histories with it had no wrong bid, and 960 more showed no amount. They found:

| history | cause | done |
| --- | --- | --- |
| `bid again` after a cancellation cut off a border's book with only new rows | The client went on, and the model stopped. Nothing that the book was to change would be placed | the manual and the model now say so |
| a list after single instructions had overridden every line of an uncommitted one | the model wanted one later instruction to cover all its lines | the model looks at each line |
| a step that left its line to one with the same price and another deposit | The note that it ranks anew was missing, for whole books too | mended |
| a withdrawal with no receipt, and then a postponement | the cautious answer that `CautiousAnswersTest` has already | left |

## Users

A user's token could last, or end with the desk. A lasting one spares the owner handing out addresses after a restart. But any user of the machine can take a stopped desk's port and serve a page that reads the token, and a firm's machine is just where several have accounts.
So tokens are derived from the owner's, which is new at each start, and the folder stores none. Each user is a file that is read for every call, so there is no lock, watcher or cache to go stale.

Rights are judged by the lots and borders that an instruction names, before any planning, so no amount bears on them. They are checked again at the moment when a waiting instruction would be stored.

TLS for other machines is not built. The desk stays on the loopback, and ssh forwards its port.

## The log

An entry is synced before anything of it is sent, and its result is appended with no sync. Rows over 2,000 bytes go in a file of their own, so the page reads only the log's last 128 KiB. A folder that never had a user has no log, and pays nothing for it.

## polars

`polars.DataFrame(auction.book())` fails because polars takes the annotation `Decimal` for a type with no scale. With that hidden the frame is built, but polars then drops the zone of `delivery_start`, again by its annotation. A wrong hour is worse than an error, so it was left.
With both annotations hidden, polars 1.44 infers each type from the first 100 rows. It then fails on a later line that is a hash, and rounded a later 1.55 to 2 after whole amounts. `polars.DataFrame([vars(bid) for bid in book], infer_schema_length=None)` gives back the same book.

## Times

[The table](#times-through-the-desk) is below. The machine's load was 40 to 100 on 32 cores, and later cases had a warmer desk, so it shows only that neither the log nor a border costs more than that noise. There is no run on a quiet machine.

With 10,000 rows the script failed in its last books, after at least 270,000 rows on validators with heaps of 2 GB. The error was not kept, and lack of room is only a guess. Those books and the log were then timed by themselves, and all were confirmed.

Not measured: a hundred books for one border with no whole one between them. Every folder keeps all their rows in memory and reads them at its start, since only a sweep lets it skip any.

## Times through the desk

These are medians from one run of `benchmarks/firm-speed.py ROWS`, with 2,000 lots on 20 borders. The desk and four validators shared four cores of a busy machine, so they are rough, and slower than a quiet one's.

| | 1,000 rows | 10,000 rows |
| --- | --- | --- |
| a whole book from Python | 0.8 s | 1.7 s |
| a book for one border | 0.6 s | 1.3 s |
| a whole book, with the log | 0.4 s | 1.6 s |
| `bid set` after twelve whole books | 4.0 s | 8.2 s |
| `bid set --border` after nine such books | 3.4 s | 8.4 s |
| one `put`, without and with the log | 74 and 52 ms | 49 and 50 ms |
| `firm log`, with ten entries for each row | 3.0 s | 3.3 s |
