# The trader's oracle

Three rounds fixed wrong payments case by case, and each left new ones. [The oracle](../docs/oracle.md) generates the cases instead.

## How to run the product

| option | verdict |
| --- | --- |
| `PaperAuction`, which calls the planner directly | It skips `Command`, `Survey`, `Sender` and the exit codes, where half of the known bugs lie, and it changes with every fix. |
| Real validators for every history | About 5 s a history, no control of a machine's clocks, and no exact repeats. It is kept for a sample. |
| Hooks for time and the network in the client | They would be product code for a test, and 4.0.0 could not have been examined as it is. |
| **Load the client with stand-ins, on virtual threads with a scheduler of our own** | Chosen. A core examines 5 to 10 histories a second on a busy machine, so 100,000 take about four core-hours. 150 histories gave the same answers and traffic in two processes. It needs two of the JDK's internals, both in `VirtualThreads`. |

Simulations on several threads of one process failed at once, since they meet at class loaders' locks. So a search uses processes.
At first each `SecureRandom` was only seeded, so a static one made a history's slots depend on the histories before it.

The model takes instructions in the order of their starts, also where they overlap. That is fair because the later one always ends while the earlier waits for its first read, which then shows it.

## What it finds on 4.0.0

About 25,000 generated histories ran on the release's own jars. The generator was given only sets of features, and for the rarer bugs a set was chosen with that bug in mind.
The model's author had read the bugs' reports.

| bug | generated | judged wrong when written out |
| --- | --- | --- |
| Exit 2 sends a stored raise. Exit 0 for a row that is out. A standing bid is called withdrawn | yes | |
| A standing step is called replaced. One's own book is blamed on another machine | yes | |
| An undated withdrawal loses with no warning | yes | yes |
| Python lists void bids after the result | yes, by `replay`, on a later build that still had it | |
| `bid again` calls a standing bid overridden | **no**: it takes six particular steps, and commoner bugs end longer histories first | yes |
| A book counts though the desk declined it | yes, with `damaged_keys` | |
| Python's `book()` hides a pending book. A book that timed out at a stalled desk displaces a later one | **no**: the desk and Python meet no faults | |
| A numbered row doubles a step. A second bid joins a curve. A relisted lot revives a bid. A bar between listings voids nothing | yes | yes |
| A price from an outage lands on another bid | yes, once | yes |
| A delayed book undoes a withdrawal | only with a delayed file in the book's place | yes |
| A late further bid outlives its correction, or the withdrawal of its reference | yes | yes |
| A program's new price strips a reference | yes, as a clear change that is then refused | yes |
| A withdrawal by slot misses a bid that a book moved | **no** | yes, once the model no longer let it lapse |
| A plain bid is listed as withdrawn | yes, with `plain_bids` | by a test of its own |
| A short sleep, a slewed clock, slow answers or yesterday's read misdates a change | yes, all four | yes |
| The cheapest row, unchanged prices, a guard, and a narrowed range show | yes, by the second run | |
| A deposit follows the amount after an outage, or under a desk | after an outage, with `crowded`. **Not** under a desk | |

So it does not yet meet the bar of finding every known bug unaided. The three features named in the table came later, and each ran on the release's jars for at most 500 histories.
The desk in simulated time is still missing, since its server has threads and sockets of its own.

## What it found that was new

Each has a transcript in `WrongBidTest`, unless it says otherwise. They were shown in memory, and not on separate processes.

- A withdrawal ends another bid that a late book has put on its line.
- A withdrawal by reference is confirmed while the bid stands, if a stored file would have moved the reference to another line.
- A withdrawal by reference with no read misses another machine's new bid, if a stored bid has taken the line.
- A withdrawal from an outage lapses before an earlier stored bid with its reference.
- A list hides an unsent withdrawal while its lot shows no bid, and an earlier bid then arrives and stands.
- A withdrawal that has a receipt and no date makes the lot's name ambiguous, though the list shows one bid.
- `bid place` exits with 70 if another machine's empty book or withdrawal overtakes it.
- `Request.Again` with no read, on a listing that has been cancelled, gives no row and no doubt.

## Where the model was wrong

Each of these raised a false alarm, and was changed to what the manual says: a confirmed repeat does not override an earlier withdrawal that is still on its way; a new bid from an outage gives way to another machine's
withdrawal too; `--allow unread` accepts a double until there is a read; and a change from a machine that has not heard of a postponement may go on waiting.

## A limit that no longer shows

A folder that lacks the old key was said to place a withdrawn row after a postponement. It stops unless it is given `--allow unread`, as the last history of `keys.txt` shows, so it has no marked test.
