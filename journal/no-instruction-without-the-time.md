# No instruction without the time

**Decision.** A trader's machine seals, stores and sends nothing until a quorum has told it the time. An entry is sealed once, while its command runs, in the listing that the command names.
A command that needs a read waits for it, or says that it sent nothing.

## The problem

In 4.0.0 and 5.0.0 a change that got no read within 1 s, or 250 ms near the close, was sealed all the same, with a low revision or a condition. A later read then had to work out when it had been given,
which bid it had meant, and whether to seal it again. A change also followed a postponement into the next listing, or waited in its folder for one.

Model testers and the oracle found these in 5.0.0, after three rounds of repairs:

| what went wrong | why no further case could mend it |
| --- | --- |
| A change from an outage lost to an earlier one after a restart. | No clock had run throughout, so its date could not be known. |
| A slewed stopwatch lifted a stored change over a later one. | Every margin against that made sound machines lose instead. |
| On a slow line a command went by its folder, and failed falsely. | The folder was out of date, and sending late would have shown that an amount passed a bound. |
| `bid place` exited with 2, and sent a stored withdrawal. | Commands finished each other's work. |
| A change between two listings stayed in its folder, and one that met a postponement could land in an earlier close. | No validator takes it then, and nobody had accepted the new terms. |
| A confirmed 20 lost to an earlier 90 from a stalled program, with sound clocks. | Not traced. The stalled command seems to have gone without a read. |

Each seals a guess and repairs it later. `Dating`, `Instruction`, `Hindsight`, `Unordered`, `Unfinished`, `VoidChange`, `Renewal` and `Slew` took 1,141 lines, and most other classes had cases for them.

## Options

| option | outcome |
| --- | --- |
| Go on storing, with more cases | It is the design of f29b217f. Each round of cases was followed by as many finds. |
| Store the request and seal it when a quorum is back | Argued only. It needs the same date, which a restart destroys. |
| Wait in memory | Chosen. The stopwatch has run since the request came, so one reading bounds its date. If the process ends, nothing was sent, and the trader knows which price stands. |

A try that gets no quorum throws `NotSent`. A command repeats it for 30 s, and the desk until the close, with the same `Caller`. So the library has no queue or timer of its own.
The first version made only one try, and the oracle showed that it gave up at once in an outage of 2 s, which 5.0.0 had ridden out.

A stopwatch may be slewed by a tenth, so after ten minutes of waiting a request's start is known only to within 67 s each way. It takes the latest date that it can have, and stops if its read shows a word that may be later.
A reading from before the wait closes the early side: without it, a change that another machine made 5 s before the request would stop it (`TimingTest`). The client keeps only 8 readings, so the folder's are used too.

## Requests that need no read

A book, and a withdrawal by lot or line, seal the same entries whatever a read shows. They must work at once on a standby that is far behind.

| option | outcome |
| --- | --- |
| Read a narrow part first, as 5.0.0 did | It needed `Focus`, a mode of the whole process that only the command line could set, and it still read the last book before sending. |
| Never read first | Argued only. There is one path, but funds are always judged by a folder that may be stale, and an entry with a wrong clock's date always wins once. |
| Start the whole read, and go without it after a while | Argued only. The read goes on behind the withdrawal, and takes the line and the processors when they are most needed. |
| Read one page, and go with the time alone if that is late or there is more | Chosen. |

The page normally brings the time too, so the usual command asks no more than it did. After 250 ms the command also asks for the time alone. It then gives the page one more second, or none in the last 10 s.
Afterwards it reads only its own lots, the last book and what is dated since, which is enough to say what stands. This now holds for the desk and for Java programs too.

A request that is over 5 s old, or has slept or lain in a socket, always reads first, since its date may be later than another machine's later instruction.

One special case remains. If the folder alone finds too little funds for an unread book, the command reads everything to see whether that is so. Should the book pass then, it still stops and asks to be given again. Sending it late would show validators that its amounts had passed a bound.

## What earlier releases stored

An old outbox may have entries with no true date. `client.legacy.OutageEntries` tells two kinds apart.

- A further bid that was held back for a read never left the machine. It is kept out of the account's lines, listed as not sent, and never sent.
- Any other was offered to validators, and may be on a disk. It is an entry like any other, and a resend is the same bytes. Not resending it was considered, but the trader was told that the desk would, and it is usually a lowering.

Either gives an alert while it is not what stands, until the folder gives another instruction for its lot. `OutageFoldersTest` runs on outboxes that 5.0.0's command wrote.

## What it costs

- A machine that restarts in an outage must be given its change again.
- A replacement whose read is slow in the last second misses the close, where it used to go unread.

## What is left of the size

`client.trader` had 12,755 lines. The design expected about 7,000 afterwards, from a count of the features that each class mentions. That guess was wrong: it has about 10,000, and `client.legacy` gained 130.
A second pass for mechanisms that the new rules no longer need found one: the search for how far a conditional change reaches below a book.
A listing with such a change, or with a plain bid, now reads its earlier books whole. The rest of the running half is:

| job | lines | why it stays |
| --- | --- | --- |
| One request: `Command`, `Delivery`, `Committing`, `Timing`, `Sender`, `Sealing` | 1,080 | It is the rules above. |
| Reading: `Survey`, `Rounds`, `ListingRead` | 560 | Funds span all open auctions. |
| The folder: `Stores`, `Journal`, `Fact`, `Catalogue`, `FolderLock`, `Turns`, `Unsealed`, `Words` | 1,520 | Processes share it, and every release's folder must open. |
| The public face: `Trader`, `Bids`, `OwnAuction`, `Award`, `Means`, `Proofs`, `AccountFolder`, `Keys` | 1,210 | Programs call it. |
| Long histories: `Skipping`, `NarrowRead`, `Shortcut`, `SweptBooks` | 380 | The first two spare a standby the download of swept books and of single entries. The others spare a folder its own earlier books, at a start and in memory. |
| `FalseLinks`, `StoppedEmptyBooks` | 150 | Without them a list can be false, and a full shard can keep an account's bids standing. |
