# Marks

## The problem

A trader names a bid by its reference, and each machine guessed its line. An entry that was held up could put that reference on a line that no other machine had seen. The rules for sweeps and lapses
were also written three times in Java, and the copies disagreed.

## What was chosen

[The rules](editions.md#marks) need no new bytes in an entry, and apply to auctions of the edition `V5`. `LotHistory` has them with the older rules, and the tally, the trader's `LineIndex` and the tests' `PaperAuction` call it.
TypeScript follows 1,000 generated vectors under both editions, and once agreed on 30,000. The simulator's `NaiveLots` shares no code with it.

A withdrawal by mark is a conditional withdrawal. An auction under the older rules takes the same bytes as a withdrawal of the line, so a client seals one form for both.

The close visits a key's lots as wholes only if one of its marks is on two lines, which is noted during bidding. `FloodCostTest` counts the steps of four floods of marks.

## What validators hold

`Book` keeps each mark's latest revision and line. In any order of arrival it holds what the tally leaves standing, with these exceptions:

- It holds more for a bid that is ended within its own millisecond, for a conditional bid that lapses, and for a bid with no mark that arrives before the bid whose mark it takes.
- It can hold more for a bid that took over a mark, once [entries with that mark have come out of order](bugs/book-holds-too-little.md).

## The cost

By count, a new mark takes 24 bytes and a hash cell in `Book`, and a cell in the register. A line with a mark takes 8 bytes more, and so does each member of a set. That is about 60 bytes for a first bid.
All of it is in the tables that count themselves against the heap, and leave it when it is full.

## What lost

These were weighed on paper.

| option | why not |
| --- | --- |
| a flag in each entry, in place of the edition | validators of 4.0.0 take such an entry for malformed, so it needs the edition anyway |
| every withdrawal with a mark spares another bid on its line | a program's withdrawal of a line carries the mark that it last saw, and must still end whatever is there |
| a conditional bid moves its bid to its own line | a program that then re-prices the line that it numbered would double the bid |
| a book's row takes its line's mark | a client that skips earlier books could not know that mark |
| at most one bid for each mark | it would drop rows of one book, which 4.0.0 lets share a reference |
