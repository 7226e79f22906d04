# Lines from the request

**Decision.** A row's line follows from the request alone: its `line`, or else a keyed hash of its reference on a lot that is sold by the megawatt, or else its position among the lot's rows.
A check can stop a whole command and never alters it. No change names a bid by its slot or its amount, and only `bid again` takes anything from another listing.

## The problem

In 4.0.0 and 5.0.0 a bid was known by its lot, amount and reference, and the client chose its line from what the folder had seen. Two machines that had seen different things chose differently.
Marks, guards, conditional entries and withdrawals by mark were added to join the results again, and each had cases of its own. After three rounds of that, model testers and the oracle still found these:

| what went wrong | the guess behind it |
| --- | --- |
| A late bid stood beside its correction in a listing from before marks. | A sole bid took line 1, and a further one a hash of its words. |
| The same words stood twice, once with a line and once without. | Words named a bid, and so did lines. |
| An unnamed step lost its rank when a book dropped another, unannounced. | Steps were matched by price as far as that showed nothing. |
| A withdrawal by slot ended another bid that was on its way. | A slot names an entry, and the client guessed its bid. |
| Seven liars could see which amounts recurred. | A further line and an unnamed mark hashed the amount. |
| A change between two listings stayed in its folder, and `bid place` sent a stored withdrawal. | A line was one history over all listings, which every command tried to finish. |
| A withdrawal from the wrong lot counted as one withdrawn. | A receipt was taken for a bid. |
| A book that changed 6.00 to 7.00 called the row unchanged. | It was sealed twice, and the second plan saw the first's rows. |

## Options

| option | outcome |
| --- | --- |
| More cases | It is the design of f29b217f, with 5,548 lines for planning and showing. |
| Compare-and-swap on each line | Argued only. It needs one order for a line, and lanes have none before the close. |
| One value for a lot's whole curve | Argued only. It is the smallest model, but needs new rules in the tally, admission and the audit. |
| A named line on whole lots too | Argued only. A held 190 under one reference would stand beside its correction to 50 under another, and the higher wins. |
| Refuse every unnamed step | It would end the loss of rank, but breaks documented files. A book now says when a step ranks anew. |
| The request decides | Chosen. It adds no rule to the tally, so it works in listings of every edition. |

`Rows` gives the lines, and has no view of the bids. `Placing`, `Changing`, `Booking` and `Carrying` then only add a step or a mistake for each row.

## What the rules left open

| question | answer | why |
| --- | --- | --- |
| Does a row with no reference match a bid that has one? | Yes, both to stand already and to be stale. | A list from another machine lacks the texts. If only the first held, that file would bring a withdrawn bid back. |
| Does a withdrawal carry its bid's mark? | No. | In a listing of 5.0.0 it would end bids on other lines. The line's earlier entries have the label. |
| Is a repeated withdrawal sealed again? | Yes. | It must override a new amount that is on its way. |
| What of an entry that a cancellation turned away? | It is its folder's last word for `bid again`. | It may be on validators' disks, where other machines would take it for that. |
| How does a command with no read say what it changed? | It is planned a second time, on the later view cut off below its own date (`View.before`). Only those steps are reported. | A second way to count would be a second set of rules. |
| What does a preview pin? | Every line that the request sets, and the whole request stops. | 5.0.0 left out single rows, and had to tell a new amount from a new bid without looking at amounts. |

## What 5.0.0 left

A listing of 5.0.0 keeps its rules, so `LineIndex` still asks `LotHistory` wherever a mark or a condition can act. Its bids are simply bids on some line.
The file that placed them would now give other lines. While they stand, the checks for a bid beside and for a reference on another line stop it.
Once they are withdrawn, neither does. So in such listings, and among void bids, a row with no `line` is stale if any line of its lot had it and lost it.

`EarlierBidsTest` makes 60 histories of 7 entries in every old form, and compares lists and changes with the tally. With the call of `LotHistory` switched off, 74 of its 244 cases fail.

## Wrong guesses

The first version passed 138 of the 147 written histories, and the oracle and those found these in it:

| fault | cause |
| --- | --- |
| A void bid that was withdrawn in the new listing came back with the morning's file, and so did one that the folder had no key to read. | Void lines were judged apart from what was given later. |
| A reference stood twice when another machine's book was committed after a single bid. | The checks looked only at lines, and a book's rows are on none until its commit. They now count as bids beside. |
| A row was said to stand, or was copied, while the folder's own book might yet end it. | Only a book's rows were looked at, and not its sweep. |
| The list hid the void bids of a lot that the exchange had withdrawn. | Any book counted as later than them, even the one that had placed them. |
| A void step stayed in the list after it was placed anew. | Another key gives a reference another line. |
| `bid again` dropped its folder's unconfirmed change if another machine had copied the amount before it. | It copied only onto lines with no entry. A copy is no instruction, so an older one now gives way. |
| `bid again` copied the bids from before a book that was unconfirmed at the cancellation. | That book was on no line. It now stops the command. |

## What it costs

- Adding or dropping an unnamed step moves the later ones, which then rank anew.
- On a whole lot a reference is only a label. If a book that no read shows has it on line 2, and another machine places it on line 1, both stand.
- A file stops whole for one stale row, where 5.0.0 passed over that row.

## Size

The design expected the package to end under 7,000 lines. It did not.

| | f29b217f | afterwards |
| --- | --- | --- |
| the classes that plan and show | 5,548 | about 4,260 |
| of those, `Planner`, `Placing`, `Booking`, `Changing`, `Carrying`, `Finder` and their helpers | 2,346 | about 1,490 |
| all of `client.trader` | 12,755 | about 9,950 |
| the same without imports, comments and empty lines | 9,078 | about 6,900 |

The estimate counted whole classes by the features that they mention, but most of each served what stays. What is left of this half is the public records and their file layouts (800 lines),
a line's state with entries in doubt, void bids and cancelled listings (1,100), the old listings' marks and conditions within that (200), sets and funds (450), and verdicts (270).
Each has tests of its own, so it can go only with a feature.

## The corner cases of 6.0.0

These rules follow on from [the trader's manual](../docs/trader.md), under its headings, and the oracle's model holds the client to them too.

### Commands

Gavel takes an amount out of its own command line within milliseconds. A command that sends no bids takes the open auction, or for results the one that closed last.
A void bid is past once you have given anything for its line, its lot or your book. A new key gives a step's reference another line, so a folder that lacks that reference needs one of the last two.

### Slips

If a new bid from another machine turns up beside yours while your command runs, the command says so and exits with 1.

### Names, and new bids

A line that follows from a reference has 32 digits, and keeps that reference unless a row gives another. A row of [a saved list](../docs/files.md) keeps its reference by its `slot`.

These apply to the last of [the checks on new bids](../docs/trader.md#placing-bids), which stops a row that opens a line beside another bid.
That check needs no `--further` if the row has a `line`, and the other bid is on a numbered line and has another amount or quantity. The command then names a higher bid on a lot that is sold whole.
`--further` never chooses a line, so with it each new row needs a `line`, or a reference on a lot that is sold by the megawatt.
The checks take your folder's unconfirmed instructions as given, and refused ones as never given. But a bid whose withdrawal is unconfirmed may yet win, so it still counts as a bid beside a new one, and `bid replace` finds it.

### Changes

A slot or an amount names no bid.
A word that is a lot's name means that lot, and Gavel stops if it knows the word as the reference of a bid on another lot too.
A withdrawal by reference can be repeated until the line has another bid. It cannot find a bid that is on its way from another machine, unless you also give the lot and the reference decides its line.

In a file of changes, a saved list goes by its `line` column, and bids that the file leaves out stay as they are.
A row with a slot needs a line or a reference too.
If a withdrawal's row has an amount or a quantity, or only its lot and an empty `reference`, the command stops unless the row names one bid and is true of it, or was when it was withdrawn.
Such a row, or any withdrawal by reference, also stops if its bid has probably moved: the reference is on another line than the row's, or a book has since been set without the bid and another line has its amount and quantity.
So does `bid replace`, for a saved row with no reference.

A row's `line`, its reference or its position [names its bid](../docs/trader.md#a-bids-name), so the order of a lot's rows matters unless they have lines. A saved list goes by its `line` column. A row of it with an empty `reference` keeps the one that its `slot` had, since a list lacks the text of another machine's references.

A change with no reference or line means the only bid on its lot, and such a withdrawal ends all of them. But a row may describe its bid, and then stops the command unless that is true:
an empty `reference` means a bid with none, if the lot has had one, and a withdrawal's amount and quantity must be the bid's latest.

### Books

While a book from your folder may yet count, `bid place`, `bid send` and `bid again` stop on the lots that it would change. Set a book again to settle that.
The rows of another machine's such book count as bids beside a new one. A command on their lots warns that the book may yet count, and exits with 1.

In a book for one border, a row on another lot is a mistake.

- It waits for a read, and is an instruction for all of its lots' lines. Each lot takes an entry, and so does each bid that it withdraws.
- While it lacks its commit, it holds up only commands on its own lots. After a cancellation it stops `bid again`, on any machine, only for a waiting bid that it was to change.
- A folder cannot skip such books as it skips whole ones, so it keeps and reads all their rows until a whole book is set.

### Direct instructions

- If the receipt shows that its date may be over 2 s earlier than its own duration explains, it is unconfirmed. Give it again.
- A program asks nothing first if it has had a receipt or the time in the last 15 s, or in the two minutes before the close in the last 3 minutes. So in an outage its instruction can be stored and unconfirmed, and it may learn of the exchange's orders only by a refusal.
- Under a credit limit a receipt says nothing of the funds. So the folder then follows other machines' bids, up to 12 s behind and not in the last 15 s, and the answer says as of when it knew them.
- A row that validators turn away for a cancellation is `waiting`. It is its folder's last word for [`bid again`](../docs/trader.md#after-a-postponement), in place of the saved one.
- It stops with 2 if the machine slept before it was sealed, or if the folder has an instruction for its line that may be later.

### Other machines

A folder that is thousands of rows behind skips your earlier books until the auction is settled, so it can act in seconds. `bid place` and `bid send` also read those books' rows on their own lots.
It must read single changes and stopped books once, which takes minutes for a million. [Direct instructions](../docs/trader.md#direct-instructions) wait for none of that, and nor does a book, or a withdrawal by lot or line. Those two read afterwards to say what stands, and say so if they have read only a part.

A command stops if another machine's change came too near its start for their order to be told.
That can be as long before as the validators take to answer, or as the machine slept, plus a second and a ninth of the time that the command has waited. Give it again if you still mean it.
A book or a withdrawal that did not wait for your bids may be sent and lose to the later instruction instead, and then exits with 1. One that was held up or had to wait for the validators always reads first.

### Postponements and keys

An instruction that was on its way to the cancelled listing is not given again.
`bid again` does not count an older copy as given in the new listing, and of withdrawals it copies only its folder's unconfirmed ones. A book in the new listing, or a withdrawal of the lot, counts for all its lines.
Until it has run, the folder lists a bid whose withdrawal had no receipt as `unconfirmed`.

[The checks on new bids](../docs/trader.md#placing-bids) look at the cancelled listings too, so a stale file still stops, and a waiting bid counts as a bid beside the new one. The bid that waits on the row's own line does not stop it.

A machine that lacks a new key file cannot tell whether a file is stale, so it stops at a row whose line has lost a bid that it cannot read.
Unless a revocation or a suspension voided the bids, a row that you had replaced or withdrawn is still stale. Among void bids, and in auctions listed before 6.0.0, a row with no `line` is stale if any of its lot's lines had it and lost it, and none still has it.
