# Columns and lines that a file's reader does not use

**The problem.** In real tables of capacity bids, `amount` is often the megawatts and `price` the bid. Given
`lot,amount,price` and `north,25,3.40`, 3.0.0 bid 25.00, won and charged 25.00. A `Currency` of `GBP` was bid as euros. The only
sign was the line "Columns not used", printed by the command that also sent the bids.

Two guesses could also drop a row. A line above the header was a title if it had no figure in the amount's column, and a
quoted cell of several lines was a note unless its inner lines looked like rows. Each had been widened after a tester found a row
that slipped through, and each still had a marked test.

## Columns

| option | why it lost |
| --- | --- |
| refuse a list of words: price, quantity, MW, currency | `Preis`, `hinta`, `qty`, `ccy` and every heading that nobody has thought of still pass |
| refuse an unread column that holds numbers | misses `GBP`, `buy`/`sell` and `per MW`, and refuses dates and order numbers with no way to keep them |
| an option that allows other columns | ends up in the daily script, and then covers the column that is added next month |
| **refuse every unread column unless its heading begins with `#`** | chosen. The consent is in the file, for one column, and is given once in the trader's template |

`note`, `comment` and `remark` pass unmarked, since they say of themselves that they are free text. `currency` passes if every cell is
euros. So do the columns of Gavel's own exports. A misspelt `depsit`, which used to fall back to the standard deposit, is now caught too.

The cost is that every file with a column of its own fails once, with a message that shows the marked heading.

## Titles and notes

Refusing every title would be the simplest rule, but titles are ordinary. A bid needs two cells, so a line with one cell cannot
be a bid, and needs no other test for that. A line with more cells is refused wherever it stands above the header, unless it begins with `# `. The mark needs
its space because `#1` is a likely name for a lot.

A title can also change what the amounts mean. The first rule refused ISO 4217's codes and Unicode's currency signs, and so passed "in thousands",
"in cents", "TEUR" and "in pounds". A longer list of such words would fail as the list of columns did. The list now goes the other way: an unmarked
title may have only dates, euros and about twenty English words that cannot give a scale. Any other title fails once, with a message that shows the mark.

No test can tell a note of two lines with a comma from two rows between stray quotes, since they are the same bytes. So it is
refused, and the code that tried to tell them apart is gone. An xlsx file has no such doubt and may hold such a note.

## Check

180 generated variants of a file of bids, of lots and of transfers were read. None was misread. Those that were refused
had a faulty or missing value, a name that no account can have, a row of totals or units, or a header of two rows, and the message named
the row. The one ordinary form that was refused had an added column `Remarks`, which is why that word now passes.
