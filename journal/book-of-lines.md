# The validators' book goes by lines and keys

## The problem

A validator keeps a book of deposits, so that it can refuse an entry that would be unfunded and give room to changes. In 3.0.0 that book had
its own rule for which change stands, beside the tally's and the trader's. It also set some changes aside until it had caught up, in order to
refuse those that three kinds of revision would put in the wrong order. Lines brought three more questions:

- A first bid now names a line, just as a change does, so the bytes no longer say which of the two an entry is.
- A key can be revoked in the middle of an auction, and validators log that order at different moments.
- An auction that an earlier release left open must close with its bids, though its entries are not lines.

## One rule

The book stores each line's top and asks `Precedence` whether a new entry overrides it. It refuses nothing for its order, since a lagging book
could never do that reliably, and the order no longer depends on arrival. `BookTest` compares it with `AccountLines` on shuffled entries.

An entry in a stalled lane may or may not reach the cut. A line keeps one summary of those: the greatest of them and their largest deposit. That can
hold too much for the second or so until a quorum is known to have the batch, and no refusal for funds is let out meanwhile.

## Revoked keys

| option | why not |
| --- | --- |
| Count by account, and clear the account when the order is logged | Lagging validators go on taking the old key's entries, and the new key's can arrive before the order. Both need a queue or a filter, and so does a restart |
| Count by account, and rebuild the book at each order | At 0.8 µs an entry it stops the core for over a second in the rush |
| **Count by key, and ask the ledger which key counts** | Chosen. Nothing happens at the order at all |

This also removed the queue of entries that had outrun their account's enrolment. Its price is a row for each key that a liar makes up, which is 72 bytes.
Room is counted by key for the same reason: otherwise a thief could leave the owner with funds and nowhere to bid.

## A withdrawal of a line that shows no bid

It must be taken, because it is what stops a first bid that a validator is sitting on. But it needs no deposit and no earlier entry, so anyone can
make any number.

| option | why not |
| --- | --- |
| It is a bid, for room | A trader whose bids found no room, and so have no receipts, is the very one who needs it |
| It is a change | An account with no funds could use up the room that others need to withdraw real bids |
| **The account's room, and then a small part of its own** | Chosen. The part is a 4,000th of what is free, apart from that for real withdrawals |

A flood of real bids with no receipts can still outnumber that part. The trader is then told `busy`, and is never told that they are withdrawn.

3.0.0 refused a bid before checking its signature once only the room for changes was left. With lines that answer would depend on the book, and a
stranger could have learnt from a forged entry whether an account has a bid on a lot. So the check now comes first, and a forgery counts against both of a sender's queues.

## An auction that was left open

The first plan was to go on voting for batches that were stored before the upgrade. Nobody can tell those from a liar's new ones, so validators
vote for nothing there. That took 1.2.0's batches out of `Voter`, and it makes a refusal final: every batch that can still get a
certificate was voted for before the upgrade, so a process that has recovered from a quorum has it. Until it has fetched them all, it says `not_ready`.

A wrong guess was that the fixtures' bid in flight would then be left out. In two of the three it counts, as a bid with no receipt may, and the test now checks that its trader is told which.

Such an auction's deposits still limit what its accounts can bid elsewhere. The book of lines would count 1.2.0's chains of changes twice, so `OldDeposits` keeps the old sum.

## Memory

The book alone, with 3.6 million entries of 40,000 keys, on one core of a busy machine:

| book | bytes an entry | ns an entry |
| --- | --- | --- |
| 3.0.0, plain bids | 75 | 380 |
| 3.0.0, changes | 134 | 1,170 |
| lines, with tables at most half full | 126 | 700 |
| lines, with tables up to seven eighths full | 108 | 760 to 890 |

The guess was that 126 would do, since the budget had allowed for 134. But the tally had gained a table of lines too. So a whole shard was filled: 3 validators with
`-Xmx2800m`, and `gavel workload --scale 2.25 --validators 3 --threshold 2 --seconds 480 --steady --seed 1`. They took 3.3 million bids in about 100,000 batches.

| tables | live heap before the close | in the opening | full collections that nobody asked for |
| --- | --- | --- | --- |
| at most half full | 2,399 MiB | 2,395 MiB | 2 |
| up to seven eighths full | 2,255 MiB | 2,218 MiB | 1 |

Beside the 200 MiB of working memory that is 630 bytes an entry, against a budget of 750. A full shard's parts are 86% used, just under the point where they double.

Both runs missed about 30,000 bids from 13 s before the close, and so failed the check of progress. That is where 15/16 of the room is taken and only small bidders get more, so the day was too large for the shard.
Their times, 19 and 26 s to the results, say little: all three validators and the load shared four cores, and the measurement stopped one validator for its collections.

Shorter keys in the table of lines would save 16 bytes more. They were not needed.
