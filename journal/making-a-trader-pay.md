# Trying to make a trader pay

A tester who wrote none of the code had an hour to make a trader pay what it did not mean, or be told something false about what stands.
The tester was a model, and it succeeded. It began at fc59a8f7, just after [sweeps and conditional changes](sweeps.md), on real processes with 4 validators.

## What was tried

**A random driver** gave instructions through the Java library, for accounts with one to three machines. It mixed bids, changes, withdrawals, books, repeats and
`bid again` with restarts, restored folders, bare keys, blocked ports, paused validators, postponements, changes of key, a withdrawn lot and short funds. Its own model knew
only the order of the instructions and what each was told. That was compared with the settled rows, the charges, and every machine's list and awards.

| build | days | accounts | instructions | the days had |
| --- | --- | --- | --- | --- |
| fc59a8f7 | 3 | 170 | 4,462 | two shards, a credit limit, confidential rows, instructions up to the close |
| d65526f5 | 3 | 300 | 7,247 | two postponements, clocks that step, a credit limit |
| b9b9cbf7 | 1 | 90 | 3,229 | more books of 1,000 rows, instructions up to the close |
| with the last fixes | 2 | 200 | 5,317 | one postponement each |

Two more days stopped at mistakes in the driver. Every machine's awards equalled the charge, and every last list with nothing unconfirmed in it equalled the rows.

**Scripts aimed by reading the code** used the command line, the desk's API, Python and TypeScript, and found most of the faults. These held: a confidential auction's rows after a planned
change of key, a revocation and a suspension; archiving on one to four running validators; a tie's rank across books and the shortcut; and clocks an hour off.

## What was found

| fault | meant | charged | fixed in |
| --- | --- | --- | --- |
| Changes of bids from the same outage lapsed for an unseen earlier book, and the first amounts were then dated and sent | 50 | 1,600 | 10bbe5d2 |
| A stored withdrawal of a lot was never sent once a new bid had its line | 50 | 900 | 10bbe5d2 |
| After a postponement a book gave a carried bid a new mark, so another machine's later change lapsed | 50 | 380 | 6951d977 |
| A lot's withdrawal that was given again for a new listing took only one line, and was called done | | | 6951d977 |
| A plain bid after a sweep had a receipt and did not count. TypeScript's changes took over a sweep's flag, or lost the reference | 244 | 1,000 | 6951d977 |
| TypeScript said that a bid on a withdrawn lot stood, and that a funded one was unfunded | | | 6951d977 |
| A repeated withdrawal by reference swept the lot's other bids | 300 | 0 | b1da1f5d |
| Once plain bids were spared, the shortcut left out a book's withdrawal of one, and a new bid was refused | 50 | 0 | 1eb3f239 |
| An answer that was handled late set a client's time back by seconds, so its book lost to an earlier bid, in Java and TypeScript | 50 | 900 | 75575b9b, 720808c9 |
| A stored withdrawal of a lot that a postponement dropped made the folder's other changes fail | 50 | 900 | 54e8e9c9 |
| A stored withdrawal by reference guessed line 1, and the bid on line 2 stayed | 0 | 900 | 54e8e9c9 |
| A change with no read was taken for a double of its own line | 50 | 900 | 01b8b8f9 |
| A further bid was withdrawn before it was sent, and another machine's repeat placed it on the next line | 0 | 900 | the commit "Follow a guess whose line is taken" |

Each fault's script passed on real processes after its fix. Two faults, the shortcut's and the dropped lot's, came from the hour's own fixes. Most need a second machine.

## Mended afterwards

The hour left four faults. Three were in what the trader was told.

| fault | rule now |
| --- | --- |
| A bid that met a cancellation with no quorum in reach was called `REFUSED`, though `bid again` then placed it | An entry that a cancellation turns away is unconfirmed until the cancellation has been read |
| A change from a machine whose clock was set lost to an earlier one, as the promises allow, and the list had no note | The standing bid has a note while the folder's last instruction is beneath it with no date |
| A bid that was withdrawn twice in an outage stayed `unconfirmed`, with a note that blamed another machine | The first withdrawal still gets its date. The second had taken its place in the queue for dating, and then lapsed because of it |

We did not make a cancellation's refusal count as temporary everywhere, since planning and resending depend on that too. Only the verdict and the list changed.

## A new price whose bid had moved

The fourth cost money. If another machine's book had put a reference on another line, a later new price with no read was dropped, and the book's stood.
The cause was that a withdrawal remembered which bid it meant, and a new price only which line. It also dropped a new price for a bid that proved to double another machine's.

| option | result |
| --- | --- |
| Only say in the list that the change lapsed | The trader still pays the old price unless it looks |
| Let the tally follow a mark across lines | Not built. It needs no read, but changes the rules in the tally, the audit and two clients |
| Let dating follow the bid, as it did for withdrawals | Chosen. The command's own second search for a withdrawal's bid then went |

We had feared the deposit. The new entry takes the found bid's if that is lower and covers the price, and otherwise the one that the command checked, as a change on its own line does.
A bid with no reference is followed only to its lot's sole bid, from a book or with the same words. In any other case the list says that the change does not count.

## The second hour

| fault | meant | charged | rule now |
| --- | --- | --- | --- |
| A machine that lacked the references' text set its own list as the book, which stripped them. Changes by reference then found nothing | 160 | 1,710 | A row with a line and no reference keeps its line's. A change whose reference a book dropped is told that a bid stands |

We did not let a row with neither keep a reference, since the line that such a row gets is chance.

## What was not tried

An overload, liars and the desk's page were not tried. Faults were still turning up at the end, so the hour does not show that none is left.
