# The desk waits in memory

**Decision.** In an outage the desk keeps an instruction in memory, tries it again with its first date, and shows it as *not sent yet*. An auction's instructions take turns.
Each is tied to the bids that the page showed, and to what the earlier ones in the queue store.

## The problem

The library [no longer stores anything without the validators' time](no-instruction-without-the-time.md). The desk of 5.0.0 relied on that store: it took a withdrawal in an outage and sent it later.
A trader still wants to give it once and walk away. But whatever waits can do harm later. It can override a later instruction, land on a line that now has another bid, or be sent after its caller has given up.

A model tester had also shown that the dialog's Withdraw ended another step than the one shown, in 6 of 7 tries, after another desk's book. So waiting for minutes needed a stricter tie to the page than sending at once had had.

## Where it waits

All but the chosen option were only argued.

| option | outcome |
| --- | --- |
| The page repeats its call | A closed tab or a reload loses the instruction without a word, and each repeat has a new date. |
| The folder keeps the request | After a restart nothing can date it. That is the fault that was removed. |
| The desk's process | Chosen. Its stopwatch has run since the call came, and the page may be closed. |

One lock decides between a drop and the library's last question before it stores, so "dropped" is certain. A desk that is told to stop drops all, and answers for 1.5 s more.
A desk that is killed may have begun to send after its last answer, so the page says only until when it had not.

A program's plain call has no handle by which to drop it. It gets 30 s of tries and then a 503, which is final. The first plan gave it one try, which would have failed in an outage of 2 s that 5.0.0 rode out.
A header with a deadline was considered. It adds nothing to a ticket and a drop, since a caller whose desk is silent is in doubt either way.

## Order

| option | outcome |
| --- | --- |
| All read at once, and the dates decide | The right amount stands, but a replacement may be planned before the bid that it names is placed. |
| All read at once, and store in turn | A later one stores on a read that may be minutes old, and its tie to the page is fixed before the earlier ones have slots. |
| Each reads once the one before has stored | Chosen. It costs one read each, in series. Plain calls do not queue, so a program's parallel calls are as fast as before. |

At first the turn ended at the store, so that one slow receipt could not keep a later withdrawal from the close. In a browser two of five good instructions then ended in red, since the read after each
showed the next as an override, or as another bid on the lot. So one that has waited now keeps its turn until its answer, for a second at most. A book keeps it to the end, since nothing of it counts before its commit.

## The tie to the page

A request carries the slots that the page showed, and stops whole if one of its lines has another bid. The trader's own earlier instruction changes those slots too, so "lower it, and then withdraw it" would have left the lower bid standing.

| option | outcome |
| --- | --- |
| Tie it to amounts | The desk would repeat the library's check, and name bids by what they ask. |
| Count every entry of the folder as shown | A command in the same folder could move the steps under a dialog. |
| Name the earlier instructions, and count what they store as shown | Chosen, as the form's `after`. |

A dialog names only replacements, which leave a bid the same bid. Behind a waiting book that changes its line, it sends nothing, and it warns of that.
A preview at first named every instruction that waited, and so [overrode rows that it had not shown](bugs/page-overrides-what-waits.md).

## What went wrong on the way

- A later book was stopped if it brought back a line that the waiting one dropped. What ends that line is the commit, whose slot had been left out.
- A dialog's amount has no preview, so a slip would have come out only after the outage. The page now plans it by the folder while it waits. That plan first carried the tie, and dropped a good
  replacement when the validators came back between the two. It now has none, and counts only if it had no quorum.
- The page took one failed question to the desk for the desk's end. A browser fails such calls when the machine's network changes, as it may in an outage, so the page now goes on asking.
- A book's report said "it withdrew 20 MW at 20.00" of a step that had only moved up a line. That showed in a screenshot.

## What remains

- Of two desks that both wait with a change to one bid, the first to get a quorum sends. The other sends nothing and says so, even if it was given later.
- A date can be late by a ninth of the wait. So a waiting instruction can beat another machine's that was given within that time after it, if that one has no receipt yet and no read shows it. That machine is then told that it was overridden.
- A desk that was started in the outage has no time, and learns of the close only when the validators are back.

**Tests.** `BacklogTest`, `WaitingDeskTest`, and `outage.test.ts`, `unconfirmed.test.ts` and `desk.test.ts` in a browser.

## What becomes of a waiting instruction

| if | then |
| --- | --- |
| you press *Drop* | It is never sent. If the desk had just begun to send it, the page says so. |
| you want to correct a new bid that waits | Drop it, and give it again. |
| a row has a line that an earlier file or book of yours fills first | Nothing of it is sent, and it is previewed again. |
| an instruction fails or is dropped, and *place again* waits behind it | No bid is placed again, so none returns at an amount that you meant to change. |
| the auction closes or is cancelled first | Nothing is sent. |
| another machine changes one of its bids meanwhile | Nothing of it is sent, so it overrides nothing that you have not seen. |
| the desk stops | Nothing is sent, and a new desk knows nothing of it. If the desk was killed, the page can only say until when it had sent nothing. |
| 100 instructions or 400,000 rows already wait | A further one is refused until you drop one. |

To take back from another machine what waits in a desk that you cannot reach, use `bid replace`, `bid withdraw` or `bid set`. A row of `bid send` that stands already is no change, and stops nothing.

If an instruction waited and then failed, every page of that desk says so until you dismiss it.
