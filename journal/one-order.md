# One order in a folder, and the later word between machines

**Decision.** A folder numbers its instructions, and dates order only different folders.
This replaces what [the order of instructions](order-of-instructions.md) says of a folder's own words and of the desk, and what [direct instructions](direct-instructions.md#the-date) says of their date.

## The problem

Model testers of 6.0.0 showed six ways to pay for an instruction that had been taken back. Three releases had mended such cases one by one, and two causes were left.
Clocks did two jobs: `Timing` had six tests to guess from two clocks which of a folder's own words came first. And an entry names a line, while a trader names a bid.

## The counter

| option | outcome |
| --- | --- |
| A number in a file, under the folder's lock | Argued only. A paused holder is passed after 2 s, and would then write an old number back. |
| A mapped word, raised atomically | Argued only. A rehearsal has 40,000 folders in one process, and a full disk gives a signal and no error. |
| The length of a file, with a lock on each number's byte | Chosen. It cannot go back while the machine runs, nobody holds it up, and the locks show which instructions are under way. It grows by a byte for each. |

It is not synced. After a power cut a stored word can have a number that the counter has yet to reach, and such a word is earlier.

An instruction waits for the earlier ones for 5 s, or a tenth of the time to the close. Then it goes first, and an earlier one that meets its lines stops. So a paused command costs time, once, and no order.
The first version let the next one go only when the entries were on disk, which ended the sharing of writes. It now goes once the earlier is in the store's queue.
Only what depends on the bids waits for a book's commit. Another process cannot see that difference, and waits for it too.

A clock is left in one place. A call can stand still before it reaches the counter, so it stops at a word that the folder was given in that time. That can cause a refusal, and never an order.

## Dates

| case | before | now |
| --- | --- | --- |
| A command that waits for a quorum | late by its read's delay, or a ninth of the wait | A slow reading is followed by a quick one. If the machine's clock was right at the read before and at that one, the stopwatch is counted back plainly. |
| A direct instruction | early by its time's delay and a ninth of its age, up to 19 s | The best count, corrected as far as each quorum's word demands. |
| A word with a date ahead | a wrong clock's, and so earlier | It was given no later than its stamp. |
| A call to the desk | backdated by the difference of two machines' clocks | The caller counts from the desk's own time. That never dates it. |

Setting nothing aside lets a slewed stopwatch date an entry up to 20 s ahead. The promise is about instructions that have *ended*, so **none ends before its date**: the answer waits until a receipt or the stopwatch shows that the date is half a second away at most.
With sound clocks the receipt shows that at once. The same rule covers a line that is raised by more than a millisecond each millisecond.
A second entry with a better date was the other way, and would have doubled the rush's entries from idle programs.

I first meant to refuse every call that was held up for 2 s, and to ignore less. A test of the stalled desk then let a book override one from a second later, and a limit of a second would refuse a busy desk's calls.
So up to 5 s a held-up call reads first and gives way to what it finds, and after that it is refused. A direct one that gets no read is refused after a second.

## A change and its bid

The first design stated the lot's other bids again after each change. It undid colleagues' changes, and [tied changes](tied-changes.md) have replaced it.

A border's book needed a sweep that counts with its commit, so edition V7 lets a member sweep its lot. A sweep sent beside the set would have cost every unchanged row its rank.

## What it costs

- An instruction takes about ten more system calls, and waits up to 5 s behind a paused one.
- A border's book takes up to one more entry for each lot.
- A program that is killed while its stopwatch gains can leave a date up to 20 s ahead, where it was 1 s.

## What remains

- A row that stands already is no instruction. Sealing it again would let a retry of an old file override a later change, and a file could no longer be sent twice for nothing.
- A waiting instruction from the page is tied to what the page showed, so it still stops for another desk's earlier change.
