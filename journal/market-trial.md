# Market days from the manual

A model that wrote none of Gavel, and read none of its source, ran eight market days from the manual. It found no wrong answer and no leak.

## Method

The cluster had 4 validators and 2 shards. Each day had 24 divisible lots of 15, 30 or 60 minutes, on three borders. Seven desks each set five random books from Python,
as rows or DataFrames, with so few prices that about ten lots a day had a tie at the margin. The exchange then withdrew one border.

A separate program applied the manual's rules in whole cents. Its prices, megawatts and charges were compared with Python's awards, the exchange's three exports and the balances.
All eight audits passed. Days 1 to 5 ran on fd0a9b22, and the rest on a new cluster at 7b6e2b91, where a book's rows carry proofs again.

| day | ties | collateral | disclosure | unfunded bids | differences |
| --- | --- | --- | --- | --- | --- |
| 1, 6 | earliest | deposit | public | 0 | none |
| 2, 4, 7 | equal | limit | confidential | 0 | none |
| 3 | earliest | limit | confidential | 6 | one tie |
| 5, 8 | earliest | limit | confidential | 8, 9 | none |

On day 3 the exported rows show that Gavel was right: the bid that it filled first had stood unchanged for 0.8 s longer. The checking program gave a new rank to every row that it drew again,
even with the same price and quantity. That was corrected before day 6.

A desk refuses a book that exceeds its limit, so three copies of one account's folder bid at the same moment from the command line. That overspent on three of six tries, none of them on a day with equal parts.

## Secrecy

One desk lost every bid. After four of the confidential days, a stranger and two rivals with valid passes each made 230 requests to one validator's two shards.
No answer had the loser's key, and its name came back only in refusals that repeat the name asked for. Each bulletin named exactly its lot's winners.
With the exchange's pass, the same search found the loser in the rows, shares and fates. The board was not tried.

## Time and files

These are seconds to set a book with new prices, at 7b6e2b91. The client shared five AMD EPYC cores with all eight processes, on a machine with a load of 80 to 100, so they are no benchmark.
They miss the targets for 10,000 rows, which are 0.5 s from a program and 1.5 s from the command line.

| rows | Python | command line |
| --- | --- | --- |
| 10 | 0.41, 0.16, 0.17 | 0.77, 0.81, 0.74 |
| 10,000 | 2.68, 1.83, 1.78 | 3.66, 3.81, 4.07 |
| 100,000 | 8.3 | 24.4 |

A book with quantities was saved in 62 other forms. None was misread, and 17 were refused with their cause, such as a quantity of `25,000`.

## The manual

It did not say that `awards()` leaves out lost lots and bids, or that an award's `asked_mw` is the account's own, while that column of the results is the whole lot's.
Nor did it tell the exchange that withdrawing a border stops every book that still has it. It now says these things.
