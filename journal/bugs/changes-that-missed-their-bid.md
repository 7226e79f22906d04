# Changes that missed their bid

**Found by** the oracle and an independent model tester, on builds of 6.0.0 before its release. Each is a case of going by a line that the bid was not, or not only, on.

| how it showed | cause | fix |
| --- | --- | --- |
| After a postponement, a withdrawal by reference was confirmed, and another machine's `bid again` placed the bid. A new bid also stood beside it unasked. | The folder had a withdrawal that never reached the cancelled listing, and took the bid for gone. Every other folder took it for waiting. | A bid waits if any machine would copy it. Its folder lists it as `unconfirmed`. |
| A book moved unnamed steps up a line. Withdrawing a saved row then exited with 0, and the bid won. Lowering one re-priced its neighbour. | The row's line had ended, which passed for a repeat, or had another step. | The command stops if the row's reference is on another line, or if a book ended the bid and another line asks the same. Amounts decide only that it stops. |
| A list from a second machine, set as a book, erased every reference. | That machine lacks their text, and a row is the whole bid. | A saved row keeps the reference that its slot had, and a line that follows from a reference keeps that. |
| A new bid passed the folder's own unconfirmed book. | Only each line's highest uncommitted row was looked at, which was another machine's. | All are. |

**Not chosen.** Letting any row with a line keep a reference that the folder cannot read would need no slot. But a different bid on that line would then answer to the old name on other machines.
Stopping a numbered row below one's own bid on a whole lot would break documented files, so the command only names the higher bid.

**Tests.** `histories/files.txt`, `postponements.txt` and `books.txt`, and `MegawattBidsTest`.
