# Dating an instruction that has no read

Since 6.0.0 [nothing is stored without the time](no-instruction-without-the-time.md). This entry has the design that lost.

## The problem

An entry's revision says when it was given, and not which bid it means. A sender whose read was slow had to choose. With its true date, a change
revived a bid that another machine had withdrawn, or hit a new bid on that line. With the date of its last read, a lower price lost to an unseen higher
one. Running programs chose the first for changes and the second for new bids, and new processes always chose the second. Five known wrong answers
came from that, and a desk's new bid from an outage was never confirmed. The random driver hit two of them in 2,885 instructions, with slow reads alone.

## The rule

An unread instruction is sealed one revision above what its sender has seen. The folder keeps its true date, and its reach: what it was meant to override.
After any whole read, `Dating` seals it again with that date, if all that lies between is within its reach. Commands, resends and lists share that one
place. A further bid is not sent before the read, since its words may be on another line, and a new bid that the read finds doubled is withdrawn.

The true date comes from one stopwatch. The folder notes both of the machine's clocks at each read. A later process that finds that they have moved alike knows
that the stopwatch has run since, and adds it to the validators' time, less 0.01% for drift. So commands in an outage have an order, which we had thought
unknowable. The same stopwatch orders a folder's overlapping requests, where the wall clock once let a clock that was set back reverse two.

## What lost

These were weighed on paper, and only the rule above was built.

| option | why not |
| --- | --- |
| date it by the last read | a withdrawal that is on its way during that read is dated before it and confirmed after it, and would be revived |
| count back from the read that follows | a paused virtual machine stops both clocks, which makes the date too late. Counting forward can only make it too early. Only the request itself counts back, and it sends no price if its machine may have slept through another word |
| a further bid on an empty lot takes line 1 | two further bids that are given at once would override each other, and both be confirmed |
| refuse an unread further bid | a desk could store no file with two rows on a lot in an outage |
| a cleverer revision | there is none. A read change must beat an earlier held withdrawal, an unread change must beat that change, and the withdrawal must beat the unread change. That is a cycle |
| a second entry that locks a confirmed withdrawal | it doubles the room that withdrawals need, which is already short |
| a kind of entry that counts only above a bid with its mark | it would end the exception below. But a line's top would no longer be its highest entry, in the book, the tally, the audit and both clients |
| an entry that withdraws a whole lot | it would stop a further bid that no read shows. The book would need an index of each account's lines by lot, to free their deposits. No command claims to clear a lot, and a numbered line can already be withdrawn unseen |

## What remains

[Sweeps and conditional changes](sweeps.md) have since ended the first two, and the further bid that no read shows.

- **The last 3 s.** No read and second entry fit before the close, and the sender cannot tell an unseen higher price from an unseen withdrawal. A change then takes its
  date at once, because it is the trader's latest word. It can revive a withdrawn bid, with an alert if a read follows. The 3 s is a guess, and not measured.
- **A sole bid is sent unread,** or slow reads would cost first bids in the rush. If another machine had placed and withdrawn the same words as a further bid on an
  empty lot, it stands, unconfirmed, until its folder's next read and resend.
- **A price from an outage that ends in the last moments,** too late for a read, loses to an unseen earlier one, where a running program's used to win. It is unconfirmed. Dating
  it blindly would let the postponement that usually follows carry it over a withdrawal.
- **A change whose machine sleeps before its read** would be dated too late, so it is refused if another machine may have written the line meanwhile. A slow clock that is put right by
  over 30 s during the command looks the same, and the trader must then give the change again. Withdrawals were exempt at first, and could so take out a later bid with no word.
- `limits.txt` has three histories in which no machine could have known better, and checks what the trader is told.

## What failed, and the cost

The first form sealed a change again with the deposit that it had kept. Another machine had lowered that deposit and spent the difference, so the account was overdrawn by 8,500.
An old history found it, and the second seal now follows the lower deposit.

An unread change now takes two entries where it took one, as an unread new bid already did. That adds load just when reads are slow, and has not been measured in a rush.
The rule removed three special cases and still made the library about 450 lines longer.

## Late answers, and guessed lines

A tester who tried to make traders pay what they did not mean found two kinds of fault here.

**A late answer set the time back.** A client kept its newest reading of the validators' clocks. If it was busy or paused while the answers came, that reading was seconds
early, and a later book lost to an earlier bid. Now the reading before still holds, but for no more than the new one took, so validators that set their clocks back are
still followed. A slow first reading is taken once more. Java does that after 1 s, when a change has already gone unread, and waits only 250 ms for it, so that an overload
does not hold a bid twice. A date can still be early by as long as the best reading took.

We looked for a way to end that, and found none. A read that took 3 s looks the same to everyone whether its question or its answer was slow, so the instruction's true date
lies anywhere in those 3 s. We take the earliest, and an earlier instruction that no read shows may then override a confirmed one. With the latest, a command that was held up
would override a later one that was confirmed. Confirming only after a quick read would confirm nothing in an overload. So it is now among the promises' limits, with a test.

**A stored withdrawal by reference guessed line 1,** and only the command that gave it looked for the bid elsewhere, never a later resend. Refusing the guess took three lines.
It failed a history in which the read is merely late, and would have held up the file's other withdrawals. Now dating withdraws another machine's earlier bid with that reference on
any line of the lot, at the instruction's own date.
