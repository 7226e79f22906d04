# Whole books in the trader's library

## The problem

A set's members are entries on lines, but count only with their commit. Lists, repeats, resends and `bid again` all go by a line's last word, and each could have
taken part of a book for bids.

## When a member is a word

| option | verdict |
| --- | --- |
| at once, as an unconfirmed word | an abandoned member stays its line's last word for good, and a postponement would carry half a book |
| at once in its own folder, which stores the commit and resumes after a crash | a backup could commit a book that was given up hours ago, and two folders would list different things |
| **once validators show or receipt its commit** | one rule for every folder, in `Sets`. Nothing that reads lines has to know of books |

Only the last was built. The commit is not stored before it is sent, so a call that gives up can say for certain that the bids are as they were. The price is that no desk
finishes a book after an outage. Members' receipts are not kept, since the commit's proves them.

## What failed

- **Sending only the rows that differ.** An unchanged row then lost to an earlier change that no read showed yet. Every row is now sealed again, so a small edit costs a whole book's entries.
- **Numbering a curve from 1 each time** would cost every step its rank when one is inserted. Rows keep the line of an equal bid. They must also keep their reference's, or a withdrawal without a read misses.
- **Calling a book "not set" when a cancellation refused its commit.** The commit can be on disks, and `bid again` then places that book. It is unconfirmed.
- **Hashed lines for all steps of a curve.** A withdrawal from the lot could not stop the first step on its way. That one takes line 1.
- **Committing without a read.** A book that was held up stood in part beside a later one. A brief read now precedes the commit. A commit that is itself held up is safe, since the later book sees its members.
- **Waiting only for a slow read.** One that failed at once let a running program commit unread, long before the close. That book is now refused. One that does go unread is planned again if the read before its commit shows a bid that it missed.

A book could still not clear a line that it had never seen. [Sweeps](sweeps.md) ended that, and with it the last two rules above.

## Speed

`benchmarks/book-speed.sh` sets books of 10,000 rows. These runs had three cores for four validators and the client, on a machine with a load of 50 to 100. They show a trend,
and say nothing about the targets of 0.5 s and 1.5 s. They precede the read before the commit.

| | seconds |
| --- | --- |
| a program's first book | 5.2 |
| its ninth to twelfth | 1.3 to 1.6 |
| the command line with the quick compiler only, under a profiler, at a load of 50 | 6.1 to 7.1 |
| the same with the optimising compiler, at a load of 100 | 7.1 to 7.8 |
| 10 rows, from a warm program and from the command line | 0.12 to 0.22, and 1.1 to 1.3 |
| 100,000 rows, from a program and from the command line | 7.8 and 13, and 19 and 29 |

Sealing is most of the client's work: about 0.5 s of processor time a book in a program, and 5 s in a command with the quick compiler. Half of the latter is `Math.multiplyHigh`, which that compiler does
not inline. So `bid set` gets the same compiler as `bid send`, though the gain could not be seen under this load.

The thirteenth book was refused for lack of room, probably because the allowances together were more than the small local validators could keep.

A program no longer sorts each line's past for each look, or all its slots for each read. Those two changes were not timed singly. A command still loads its whole outbox, which took 1.5 s
for 15 books. Ending that needs a stored index of each line's last word.

## A second round of speed

Again four validators and the client shared three cores of a busy machine, and old and new were not timed in turn. The targets are still unproved.

| change | before | after |
| --- | --- | --- |
| members have hashed keys and no proof. This was [undone](sets-review.md), so a book is slower than all the later figures here | 6.3 s from the command line, 11.7 s of processor time | 4.0 to 4.5 s, and 6.8 to 8.5 s |
| `bid set` then does better with the quick compiler alone | the figures above | 3.9 s, and 5.3 s |
| a `shortcut` file leaves out the books that a later one has swept | 6.1 s after 14 books | 3.7 s |
| threads' changes are sealed together, and take the folder's lock less often | 1.7 s for 2,000 calls | 1.2 to 1.3 s |

A CRC in the journals, one hash for each mark and parallel planning came together, and were not timed singly. Two runs of `book-speed.sh 10000 10` then gave 1.2 to 1.3 s and 2.1 to 2.2 s
for a warm program's book, and 3.2 to 3.8 s and 5.0 to 5.4 s for a command's. In the first, the desk's API took 1.5 s and Python 1.2 s. The profile is now flat, and half of a program's processor time is the compiler's.
`bid list` still reads every book, as does any command after a postponement, and a running program keeps them all in memory.

Sweeps add 0.25 to 0.5 s of one thread's time to the tally of 1.5 million entries in books (`TallyTiming BOOKS`). The first form read each member's row and took 1.1 to 1.4 s.

## What a book with no commit holds

| of | it holds | until |
| --- | --- | --- |
| funds, at validators | nothing. They take its rows and its commit if the whole book fits the funds in place of the bids that it ends | |
| funds, on the trader's machines | what it would need beyond those bids, so that nothing else spends that before its commit | a later book is set in that auction. On the sender's machine it also ends with the answer that the book was not set |
| the allowance | nothing | |
| [the room](../docs/sizing.md#room-for-each-account) | an entry for each row, but none of the room for withdrawals | the auction ends |

So a new book never needs funds beside the old bids or a stopped book, and can move deposits from lot to lot. A commit needs funds beside the bids that it leaves standing, such as later ones.
