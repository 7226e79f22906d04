# Python over the desk

Traders work in Python, and had to write a CSV file and start a JVM for every book.

## The options

A client in Python would be a third copy of the sealing and of the rules for lines and sets, and would put the key into the trader's
notebook. We did not build one. The desk already has those rules, a warm JVM and open connections, so the package only calls it.

The page's call, `send`, answers with a verdict for each row, and each program would have to work out whether the book stands. An empty
book may have no rows, so "all rows are done" would pass for confirmed. The desk therefore has a call of its own for a book, with one
verdict. The package raises on every verdict but `confirmed`, since a field can be overlooked and an exception cannot.

## Times

Four validators, the desk and Python shared three cores of a machine whose load was 65 to 110 on 32 cores. Every price changes in each
book. There were two runs, and none on a quiet machine, so the target of 0.5 s for 10,000 rows is not shown to be met.

| rows | first `set_book` | last `set_book` | Python's checks and JSON in that |
| --- | --- | --- | --- |
| 10, eight times | 1.3 s, 0.8 s | 0.23 s, 0.24 s | under 1 ms |
| 10,000, eight times | 4.7 s, 5.2 s | 1.5 s, 1.9 s | 0.06 s, 0.07 s |
| 100,000, twice | 9.3 s, 12.8 s | 12.2 s, 14.4 s | 0.39 s, 0.61 s |

Python's part is about 4%, so we left it plain. Listing had a real fault: the answer carried every earlier amount, and so grew with each
book. The package now asks for none. Listing 10,000 rows after eight books went from 1.13 s to 0.54 s, and 100,000 after two from 4.1 s
to 2.9 s, in one run each. The library still builds the list that the desk then drops.

## Wrong guesses

The package first ignored `border` and `delivery_start` in a row, so that a listed book could be set again. Yesterday's DataFrame would
then have gone into today's auction, whose lots have the same names. Those columns must now agree with the lot.

We took sets in the TypeScript client for a missing feature. They were a wrong answer: once any program had set a book, `lines` took its
commit for a bid, and the members of an abandoned book for bids that stand.
