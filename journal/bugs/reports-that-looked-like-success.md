# Reports that looked like success

**Found by** independent model testers on 5.0.0, and by the oracle on the first build of 6.0.0. No bid was wrong, but a script or a hurried reader heard the wrong thing.

| what was said | cause | fix |
| --- | --- | --- |
| `bid list` exited with 0 while every bid waited, or a change was pending. | Its code came from the warnings, and never from the bids' states. | `Statement.conclusion()` judges the states, and one function turns any conclusion into an exit code. |
| A withdrawal from the wrong lot was counted as "withdrawn". | The count was of entries with a receipt. | It counts the bids that were found, and JSON says `no_bid`. |
| A refused withdrawal opened with its bid, "acknowledged", and an unconfirmed book with what it had "added". | The reason came afterwards, on the other stream. | Such a report opens with `Not done`, `Not all done` or `Not confirmed`. |
| A repeated `bid again` said "0 bids" while one stood. | It counted its own rows in the words of a list. | It says what it sent again. |
| In a brief outage, a command called an open auction cancelled. | It took the listing from its folder, as it had to when changes were stored, and then waited for a quorum to read that one. | A command that sends takes the listing only from a quorum. |

**Tests.** `histories/files.txt`, `books.txt`, `outages.txt` and `postponements.txt`. `TradersLifeTest` checks every list's exit code against its states.
