# One check at the end of a command

Nine false answers of the trader's commands were each fixed where they arose. Success was what remained when no known kind of failure applied, and books, single changes,
the exit code, the desk's API and its page each had a rule for it. Now it must be shown, in one place.

`EndCheck` compares what stands with what was asked, after the last read.

| request | what must hold |
| --- | --- |
| every row | Its line has a word with a receipt. That one, and each above it that may still arrive, has the row's amount and deposit, or is a withdrawal. |
| a row that sent a word | The receipt is that word's or a higher one's. Otherwise an earlier instruction that is on its way could still win. |
| a withdrawal | Its name, looked up again, finds no bid that may stand. |
| a book | No other bid may stand. |
| `Again` | No other bid waits. |

`Verdicts` gives `DONE` only by that check, with a quorum's read and a date. Its other rules only explain a failure, so a case that they miss fails with a vague reason. `Outcome.conclusion` adds up the rows, the doubt and the alerts.
The exit code, the desk's API, Python and the page's colour all take it from there. `BookVerdicts`, the desk's and the commands' own sums, and the special case for a sweep from another line are gone.

A list has no request to compare with. It fails for as long as a bid stands over an instruction of its folder's that [may be the later one](bugs/undated-withdrawal-has-no-warning.md).

## What lost

| option | why not |
| --- | --- |
| compare only amounts, without the row's own receipt | a repeated price would be confirmed while a held raise could still displace it |
| fail a replacement's row if another bid has appeared on its lot | the new price does stand. The request fails by an alert |

## The cost

A withdrawal looks up each name twice. Nothing more is sent or read. A command with both a doubt and an alert exits with 3, where it was 1.
