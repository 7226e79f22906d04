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

## A long search on 5.0.0

It asked `money` with `all`, on seeds from 30,000,000, each used once. The counts leave out five runs of 1,000 that broke off: four ran out of heap, and one hung on a shrunk history with both machines asleep.

| code | histories | failures |
| --- | --- | --- |
| 3b12999e | 72,000 | 391 |
| a draft of the next | 114,000 | 655 |
| 94a5febb | 16,000 | 92 |
| the fixes up to 04cc8990, before their rebase | 72,000 | 427 |

In the last, 342 of the 373 printed failures have a slow line. The commonest is the refusal that [no design avoids](order-of-instructions.md#what-cannot-be-ordered). The manual states it, and the model does not allow it,
so no long search passes until one of them changes. The next is a command that goes by its folder after a second. Both are marked in `OrderOfInstructionsTest`.

A time that seemed to follow the amounts by a second was the oracle's doing. The second run named a slot by an amount that was never shown, and so skipped a step and its pause.

## Thirteen histories, traced

These were the other shapes of that search. The machine is `main` unless another is named. Those that are *marked* are in `ModelDifferencesTest`.

| history | what happens | outcome |
| --- | --- | --- |
| `other place north 20; late_read place north 20 a; withdraw north a` | `a` was confirmed by the other bid | [fixed](bugs/equal-amount-confirms-another-bid.md) |
| `set north 50; replace north 20; narrow; java place north 20, north 50` | a placed bid was said to wait | [fixed](bugs/row-said-to-wait-behind-placed-bid.md) |
| `place north 20; cancel; replace north 20; postpone; other unread place north 26; resend` | the resend placed a waiting bid | [fixed](bugs/unread-bid-meets-waiting-bid.md) |
| `place north 40; withdraw north; stalled replace north 20; other place north 20` | The replacement finds the overlapping command's bid, and 20 stands as both say. The model allowed that only where no bid had ended. | model changed |
| `drop_north; held_commit set DE 20x60` | None of the book counts. The model did not let it be lost on the withdrawn lot, and so saw half a book. | model changed |
| `set DE 50x90, DE 30x70; replace DE 50x90 #2; place DE 50x90, DE 20x60` | The file lists one of two equal steps, and is stopped. The model let one row list both. | model changed |
| `place north 50; drop_north; postpone; withdraw north; place north 50` | The withdrawal is taken to be of the void bid, so its words need a new reference. The model forgets void bids. | marked |
| `place DE 20x60 peak; held place DE 27x67 base #1; add DE 58x98 peak` | The new `peak` is confirmed and ends the old one, which the held row was to end. The model would refuse it while that row is lost. | marked |
| `set north 50 a; set north 50 a #2; java held place north 50 #1, north 40 #2; place north 30; list` | Line 1 has had 50, so that row is passed over, and shown as ended. The model takes it for a new bid. | marked |
| `other set north 20, north 40; suspend; postpone; place north 20; other unread place north 40` | With `--allow unread`, the folder places 40 beside the 20 that it knows. Both were asked for. The model wants `--further`. | marked |
| `lost_receipt set north 40; outage place north 47; resend; list` | The new bid gives way to the folder's own book. The note blamed another machine, which is mended. The model lets a bid give way only to another machine. | marked |
| `place DE 20x60; set_clock; other withdraw DE; outage replace DE 40x80; place DE 40x80` | The stored amount lies under the withdrawal, so the same words need a new reference, as the answer says. | marked |
| `set north 30; other add north 42; restart; unread withdraw north` | The unconfirmed withdrawal has only its earliest date, so it ends one bid of two until a read. Promise 8 allows that, and the model wants both or neither. | marked |

## The last search

It ran on the client of a223d421, with `money` and `all`, on new seeds from 50,000,000. It was to be 100,000 histories, and was stopped for lack of processor time. **Of 23,691, 138 failed.**

| failures | what they are | test |
| --- | --- | --- |
| 130 | A command on a slow line was not confirmed. They were sorted by rule and fault, and not traced one by one. | `OrderOfInstructionsTest` |
| 2 | A void bid's words need a new reference after a withdrawal from its lot, as above. | `ModelDifferencesTest` |
| 3 | A stalled or sleeping `place` is taken for a repeat of the bid that an overlapping command has made. | the same |
| 1 | A stalled `--further` on line 1, and the same words from an overlapping command, both stand. | the same |
| 1 | Words that were replaced on line 1 are passed over, though a numbered row has put that amount on a line with a reference. | the same |
| 1 | A `place` that is passed over exits with 2, and takes a stored withdrawal along. No fix was attempted. | `FalseAnswersTest` |

The last four shapes were new, and each also fails on ee62a713.

A postponement as a history's first step gave the cancelled listing's id again, since no time had passed, and the shrinker led other failures to that. Each listing now closes a second later than it would.

## Where the model was wrong

Each of these raised a false alarm, and was changed to what the manual says: a confirmed repeat does not override an earlier withdrawal that is still on its way; a new bid from an outage gives way to another machine's
withdrawal too; `--allow unread` accepts a double until there is a read; and a change from a machine that has not heard of a postponement may go on waiting.

## A limit that no longer shows

A folder that lacks the old key was said to place a withdrawn row after a postponement. It stops unless it is given `--allow unread`, as the last history of `keys.txt` shows, so it has no marked test.

## The model and its words in 6.0.0

A `World` is every instruction that was sealed, with the folders that have it and whether it has arrived. `Manual` gives each course that the manual leaves a command in a world,
and `Hearing` holds the answer to it. `Judge` keeps the worlds that explain a step's answer and what then competes. A step that leaves none is a failure.
It allows more than one outcome in these cases:

| case | outcomes |
| --- | --- |
| A command meets a fault after sealing | It is unconfirmed. Its instruction can arrive with `arrive`, a resend or a repeat, or while its program stays up. |
| Another machine changed the bid within a slow command's delay or sleep | It stops with 2, or is ordered rightly. A book, or a withdrawal by lot or line, may instead lose and exit with 1. |
| The validators' time was held up on its way to a direct instruction's machine | It may lose to another machine's earlier instruction, or be unconfirmed. |
| An outage ends while a command waits | It goes on, or has given up and sent nothing. |
| One of the exchange's orders overtakes a command | It is refused, or goes by the new terms if it had not yet chosen its listing. |
| The manual is silent | Each place in the model says so in a comment. |

These are the words of a transcript, in which `//` begins a comment.

| words | meaning |
| --- | --- |
| `main>`, `other>` | a command on one of the machines. Both start with only the key |
| `main java outage>` | the same through a `Step.Via` other than the command line, or with a `Fault`, which lasts until that machine's next command |
| `main stalled>` | one of the faults under which the command overlaps the next step: the other machine's command, or an order |
| `place`, `set`, `replace`, `withdraw`, `again`, `list` | as in the manual. `add` is `place --further`, and `resend` is what a desk does unasked |
| `set_border` | a book for the border of its rows' lot, or with no rows for that of `DE`. Each lot has its own |
| `put`, `put_book` | direct instructions. A row with no price is a withdrawal |
| `DE 30x70 base #2 +5000` | a row: its lot, price and megawatts, reference, line and deposit. The lot `north` is sold whole |
| `withdraw DE base` | by the reference alone. `main file>` and `main java>` give the lot too |
| `north @30` | the slot that was last shown for 30 on `north`, which names no bid |
| `arrive`, `postpone`, `restart` | a `Step.Event` |
| `exits 2` | the exit code of the command before, or what Java's answer amounts to |
| `stands north 50, DE 30x70` | all that must compete after the step before, or `nothing` |

`replay` takes histories that pass in memory and plays them on four real validators, where the answers and the published rows decide. It spreads their commands over the command line, Java, the desk's API,
Python and TypeScript. The last three meet no faults. `./gavel test` ends with a few of these.
