# An oracle with no exceptions

[The first model](oracle.md) knew 5.0.0's manual, which admitted to wrong payments, so the model allowed them. It let a bid double, give way or be passed over wherever a command *might* have missed something.
A long search still failed in 138 of 23,691 histories, and nobody could say how many wrong outcomes it had let through. The manual of 6.0.0 has rules that need no guess, so the model was written again
from that alone. Its author read the harness and the public signatures that it calls, and none of the new client.

## The shape of the model

| option | verdict |
| --- | --- |
| Keep each lot's possible states, with traits such as "may be unseen" on its bids | That was the first model. A trait says that a read may or may not show something, so it excuses a refusal and its opposite in the same history. It also judged lots apart, and had to match up their books afterwards. |
| Tell the model which entries the paper validators hold | It would be exact, but it could not judge real validators, and it would have to know entries and their dates. |
| **Keep the possible worlds: every sealed instruction, its folders, and whether it has arrived** | Chosen. In one world the manual's checks have one answer, and a world that an answer or the tally contradicts is dropped for good. The same model judges real validators, where the tally shows only at the close. |

It now also judges what the first left out: deposits, exit codes, a list's exit code, and that no command sends another's entry. The harness gained an outage that ends, entries that stall after the read,
a sleep after the read, a read that gives only the time, orders that overtake a command, and a program that addresses a cancelled listing.

`JudgeTest` falsifies each step of 30 histories, and requires an objection. At its first run it found a hole: `bid again` could exit with 1 for no reason, because the model took its own copies for another machine's new bids.

## The new model on 5.0.0

These are the histories of `FormerBugsTest`, on the jars of f29b217f. Each passes on 6.0.0.

| history | what 5.0.0 does | the model |
| --- | --- | --- |
| a change in an outage between two restarts | It is stored, and loses to an earlier 90. | objects |
| a change in an outage with a slewed clock | It is stored with no time. The oracle's machines report their slew, as Linux does, so it is ordered rightly here. | objects to the storing |
| a change on a slow line, after another machine's book | It goes by its folder, and exits with 1. | objects |
| a withdrawal on a slow line of a bid that the folder has not seen | It works, and exits with 1. | objects |
| a new bid on a slow line after a revocation | The void bid stops it. | objects |
| a stale bid after a stored withdrawal | It exits with 2, and sends the withdrawal. | objects, a step earlier |
| a withdrawal between two listings | It is stored, and exits with 3. | objects |
| a change that meets a postponement | It follows into the new listing. | objects |
| a late bid and its correction, with one reference | The bid is on line 1, and not on the reference's line. It does not double, since that took a listing from before 5.0.0. | objects to the line |
| the same words with and without a line | Both stand. | **allows it:** lines 1 and 2 are two bids now |
| a book drops an unnamed step | The next ranks anew in silence. | objects to the silence |
| a withdrawal by slot | It ends another bid that is on its way. | objects |
| a stalled numbered bid and an equal further one | Both stand. | objects |
| a plain bid, then a book or its lot's withdrawal | It outlives them. | objects |
| a stalled further 90, and a later confirmed 20 with its reference | 90 stands. | objects |
| a withdrawal from the wrong lot | It exits with 0. | objects |
| a list while a bid waits, or a change is pending | It exits with 0. | objects |

The paper validators have no liars, funds or older listings, so the bugs that need those are tested elsewhere.

## The rounds

Each round searched the newest client. A failure was shrunk, and then decided by the manual.

| round | `money` histories | failed | what was wrong in the client | what the manual gained |
| --- | --- | --- | --- | --- |
| 1 | 800 | 88 | A failed lookup of the auction did not say that nothing was sent. A withdrawal that found a void bid exited with 1, not 2. A list exited with 0 for a bid on a withdrawn lot, and for a pending withdrawal. It called a bid acknowledged beneath a pending book. | how near a slow command's start is too near |
| 2 | 720 | 33 | After an outage a command took the folder's cancelled listing for the open one. A list exited with 0 after a second cancellation. A repeated bid passed a pending empty book. | |
| 3 | 3,000 | 73 | A slow command after a restart stopped for its own folder's change. **A late book's row stood beside its reference's correction, and the dearer won.** | another machine's uncommitted book, and a bid that turns up beside a new one |
| 4 | 4,850 | 45 | **`bid again` dropped its folder's unconfirmed withdrawal if another machine had copied the bid,** and **placed bids that an unconfirmed book had left out.** A void bid never became past once its key had changed its line. | an older copy is nothing given, and an unchanged bid is no slip |
| 5 | 2,500 | 20 | An empty pending book was taken to be on the first lot. A row of a pending book was never stale. | `bid again` stops after a book that was cut off |
| 6 | 8,100 | 14 | **A confirmed withdrawal by reference missed a waiting bid whose first withdrawal had not arrived.** Such a bid did not stop another beside it. | a void step whose reference a folder lacks |
| 7 | 8,150 | 13 | Another machine's uncommitted book settled the folder's own. All 13 were among 1,750 crowded histories with only late entries, books and postponements. | |
| 8 | 10,000 | 4 | The three below. | |

The bold ones would have made a trader pay what it did not mean. `secrecy` failed in no round.

Round 8 had 2,500 histories each of `all`, `all,crowded`, `all,damaged_keys` and `all,only_books`, from the seed 1,000,000. It was to be 20,000, and was stopped for lack of processor time.
Its three differences were mended in the client afterwards, and are in `FalseAnswersTest`. None made a trader pay what it did not ask for.

| history | the client | the manual |
| --- | --- | --- |
| `place north 30; place north 30 #2, north 50 #1; drop_north; postpone; place north 30 #1` | It is placed. | It is stale on its own line. |
| `place DE 52x92; stalled_entries withdraw DE; revoke; withdraw DE; revoke; close; list` | It exits with 1. | The void bid is past. |
| `set DE 50x90 peak #3; other java brief_outage withdraw DE peak; withdraw DE peak` | The one that waited exits with 0, and the bid is withdrawn. | It stops with 2. |

## Where the model was wrong

The counts include these false alarms. Each was changed to what the manual says.

- It closed a cancelled auction, and wanted its bids listed as waiting before there was a new listing.
- It took a restored folder's copies of another machine's entries for its own, which a slow command can always order.
- It took an instruction that had arrived for a confirmed one, though its program was still waiting for the receipt.
- It forgot a pending bid beneath a pending withdrawal, which may yet win.
- It took a stalled book's rows to have arrived before its command had ended.
- It forgot refused bids, which make a list fail, and took a pending copy for live beside an equal one that had arrived.
- It did not let a withdrawal describe a bid whose new price was pending.
- It wanted a command that an order had overtaken to show the bids as they were after that order.

## The written histories

Of 136, 74 asked for what is now refused. They are in `RemovedFeaturesTest` with that refusal. The 58 with an outage or a failed read are played a second time with their entries held instead, so that
the instruction is sealed and then late. Two slow commands that 5.0.0 confirmed now stop with 2 and succeed when repeated, since another machine's change came a second before them.

## Twenty thousand new histories

On 581172c6, which has those three fixes, 5,000 histories of each of the four sets ran, from the seeds 2,000,000, 2,010,000, 2,020,000 and 2,030,000. **Five failed,** in four shapes. None of 2,000 failed for `secrecy`, from 2,100,000.

In each, what stands is what the model wants, and the client stops or doubts where the model expects success. `CautiousAnswersTest` marks all four. By reading, the manual takes the client's side in two: the folder that lacks a reference's text, and the stale void bid.
The model was left alone, since whoever changes it must not have read the client.

## Twenty thousand more

On 6bd8f80c, 5,000 of each set ran from the seeds 4,000,000, 4,010,000, 4,020,000 and 4,030,000, at 0.34 core-seconds each. **Five failed,** in three shapes.

| history | whose fault | mended |
| --- | --- | --- |
| `set north 30; stalled_entries replace north 20; other put north 20 a` | The client's. It confirmed the replacement, though the other machine's bid stood, with the same amount and another reference | A replacement now compares references as a new bid does |
| `slow_questions put_book north 50; late_read replace north 20` | The harness's. A slow copy of the book ended the second command's fault, so that command rightly succeeded | The fault ends when an entry is sent |
| a withdrawal with a lost receipt, `postpone`, `list`, three times | The model's. It is one of the three marked above | The manual gives the client's answer in all three, so [the model changed](changed-tests.md#a-fourth-reader) |

A first guess was that the client could tell that the withdrawal had arrived. A cancelled listing gives no receipt, so it cannot know that another machine's read would show it too.

## Another twenty thousand, and a sudden close

On 101b31be, from the seed 5,000,000 and so on, **six more failed,** each in a shape of its own. In all, what stood was what the model wanted.
One was the client's: a bid whose late copy was refused after its withdrawal made `bid list` exit with 1. [Five were the model's](changed-tests.md#a-fourth-reader).

One of those five shrank to `held place; close; list`, which the search should have met at once. Every history resent everything before its close, so **no instruction was ever in doubt at the close, and no folder first read after it.**
The feature `sudden_close` leaves those steps out. Of its first 4,000 histories, from the seed 6,000,000, 18 failed:

| history | what was wrong | now |
| --- | --- | --- |
| `place; postpone; other set; close; list`, 16 times | The list called the old bid `unconfirmed` and exited with 3, for good. A commit has no row, so a folder with no receipt never learnt that the book had counted | A member's row settles its commit |
| `put north 20; put north 20 a; drop_north; postpone; place north 20` | The row was called stale, though its line still had it | It is placed |
| `place; set; revoke; close; other list` | The bid is listed as void and not as withdrawn, with exit code 1. A revoked member's row does not say whether its set was whole | marked in `CautiousAnswersTest` |

The first form of that fix gave such a commit no rank, and six of the same 4,000 then crashed in `bid list`. With the second, only the last history above fails.

With all that, on the product of e2b4cf08, **one of 20,000 new histories failed,** from the seed 7,000,000 and so on: `place DE 20x60 peak; revoke; withdraw DE peak; suspend; list`. The suspension voids the withdrawal, so the list shows the void bid again and exits with 1. It is marked.
Each search has found another rare shape, so a further one may too. In all of them, what stood was what the trader had asked for.

On f783021e, 1,200 of each of the four sets and of `all,sudden_close` ran from the seed 8,000,000 and so on. One failed: `place DE 52x92; withdraw DE 52x92; stalled_entries withdraw DE 52x92; other place DE 49x89 peak`.
The repeated withdrawal exits with 1, and truly names the other machine's new bid on its lot. The model allows that warning only to commands that place a bid. Neither was changed, and it has no test.
