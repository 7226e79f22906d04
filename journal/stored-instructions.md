# Stored instructions

Since 6.0.0 [nothing is stored without the time](no-instruction-without-the-time.md). This entry has the design that lost.

Three rounds of wrong payments had one root on the client's side. A trader names a bid, and each machine guessed its line. Each fix added a better guess.
This entry is the client's half of the change that ends that. The tally's half is [the rule on marks](editions.md#marks).

## Every bid has its own mark

| bid | mark | why |
| --- | --- | --- |
| with a reference | its hash, under the first listing that had the lot | machines agree on it, on either side of a postponement |
| with none | a keyed hash of its first words, and a count among twins | one bid that two machines send stands once, whichever lines they choose |
| a numbered row with none, on a line that has a bid | that bid's | it is a new price |
| one on a free line, in a request that lacks line 1 | random | programs that keep to their own lines may ask the same |
| a book's row with no reference or line | random | a hash or a kept mark would show which prices stayed |
| the same, as a lot's only row after its only bid | that bid's | there is no other that it could be |
| write-only, with none | random | the key must not be able to test guesses |

A withdrawal goes by the mark alone if its bid has a reference, or if it had no read. Otherwise it [ends the line too](bugs/typescript-book-escapes-withdrawal.md).

The marks without a reference have 24 leading zeros. A folder needs that to tell them from references whose text is elsewhere, and validators could always see which bids had none.

## One class says what an instruction came to

A word that was stored without a read already had the whole instruction: its kind, its amount, when it was given, and the mark, line or lot that its name found.
So the folder's format has not changed, and the unsent words of 4.0.0 are read as they are. `Instruction.resolve` takes a date and gives one of four fates.

| fate | what follows |
| --- | --- |
| it applies | `Dating` seals it with that date, over the bid that had its mark then |
| it is superseded | nothing |
| it has lapsed | nothing, and every list says so until the trader gives another instruction |
| it is ambiguous | the same, and lists exit with 1 |

A lot's instructions are resolved in the order in which the folder stored them, each on a view that has the last one's entries. Commands, resends and new listings all come here.
This deleted `strays`, `succeeds`, the table of what each kind of word overrides, and the rule by which a new bid did the work of the withdrawal before it.

We did not run the planner again on the request as typed. It looks at amounts to find slips, and nobody may be there to be told, so validators would see which rows an amount had stopped.

## A late book with new marks

Random marks made one thing worse at first. A book that was held up brought back a step that had since been withdrawn by its slot, where the line used to catch it. It also still doubled a file with the same steps.
Each side now looks for the other. A book that took over a second reads once more before its commit, and gives up if it finds such an instruction. An instruction whose read shows the book's rows fails with a warning,
and stops whole if it would place one of them again. If that book's commit then arrives, lists say that the withdrawal does not count.

The book does not look in the last second, and commits if that read fails. Marks that hashed the words would close that gap, and would show validators the equal prices of two machines' books.

## Auctions that 4.0.0 listed

They get the same entries, with three differences. A new single bid with no reference has no mark, so that a machine with 4.0.0 knows a repeat of it. Every further bid waits for a read, as one with a reference does anywhere, and its changes carry a guard.
And since a withdrawal ends only its line there, it is sealed again over each bid that has its mark. The paper tests of two machines, dating and order run under both rules.

## What no design can do

**Tell which step a book's row was.** If an unseen book turns the steps 30 and 20 into 25 and 15, nothing says which was the 30. If it keeps the 30, only the amounts say so, and to follow them would show validators
that the price stayed. So a stored change of such a step is ambiguous. With a read, an unchanged step's old slot still names it, since the only other outcome is a command that stops whole.

**Keep the rank of every unchanged step, while ties go by lines.** Let a book have 40 on line 1, and the next add 30 on line 2. A third has one of the two. To keep its rank it must use line 1 for 40 and line 2 for 30,
so validators would see which price stayed. Keeping both lines, with one sealed as nothing, would hold a deposit that the book has given up. Only a new rule for ties could do it, which matches a book's rows with the bids that it dropped, after the opening.
A row's `replaces` is hashed before that, so the published rows would no longer show why a tie was won. That rule was not built, and the test stays marked.

**Let a withdrawal of line 1 end a further bid that is on its way.** This was listed as a wrong payment: 30 on line 1, a further 90 that is held up, a withdrawal of line 1 from another machine, and the 90 wins.
With no delay, the same three instructions leave the 90, and must: the withdrawal names one bid. The second machine sees the same whether the trader forgot the 90 or relies on it, and so does the tally, which goes by dates and not by arrival.
Any rule that ends the 90 here therefore ends a bid that was wanted. A withdrawal of the lot does end it. The test now holds all three cases.

A second reader, a model, checked these. The first and the third hold. The second names its own fix, and is rightly a known issue.

## Two more limits

**A change between a cancellation and the new listing.** A machine can place only what validators show it, so this has a fix only if they take entries for a cancelled listing. They have ended its lanes by then,
and that change was not built. Until then it is an outage like any other: the command exits with 3, and its folder resends it in the new listing, where it overrides the copy by its date.

**The same words with and without a line.** A bid with no line must be one with the same words on line 2, and also with those on line 3, while those two are different bids. Marks join bids by being equal,
so no choice of marks does that. Giving all three one mark [was tried, and lost a bid](bugs/numbered-lines-share-a-mark.md). Only a rule that compares amounts after the opening could, and no list could then say what stands of a write-only bid. It was not built.

## Costs

- Two rows for one lot can no longer share a reference, even with one amount. A change of either would end both.
- A stored change of a step with no reference or line does not count if another machine had set a book in the meantime. 4.0.0 gave it to whichever step had the line.
- A file that numbers a curve needs `--further` beside steps that have no number.
- A book with unnamed steps that takes over a second makes one more read.
- A word from a machine that could not tell the time takes one more entry.
