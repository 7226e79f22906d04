# The order of a trader's instructions

An entry's revision is its date, and the highest stands. So promise 8 holds if **every date lies inside its own command**: if A ended before B began,
then date(A) ≤ end(A) < start(B) ≤ date(B). Release 4.0.0 broke both ends. It dated by a lower bound of the start, and it trusted the stopwatch
to one part in 10,000. This page argues what holds now, and what cannot hold. It replaces what [dating](dating.md) says of drift and of late answers.

The two ends differ in kind. *No entry* may be dated after its command's end, since an unconfirmed one can arrive at any time. But only a *confirmed* one must be
dated after its start. So in doubt an entry takes the earliest date, and stays unconfirmed.

## What is assumed

- Honest validators' clocks are right, as everywhere in the promises. Their spread is dealt with below.
- A machine's stopwatch runs within a tenth of the true rate, which is the most that Linux lets a time service slew it. It may also stand still for any time, with the
  wall clock, as in a paused virtual machine, or without it, as in sleep. The wall clock may be set to anything.
- For a stored instruction only: a pause after it does not equal, to within a second, what the stopwatch gained before it. Outside Linux, nor does [a slew](#what-cannot-be-ordered).

## A command that reads

A validator reads its clock between a question and its answer. If the question was asked after the command began, that clock lies inside the command. So does
that clock less eight ninths of the stopwatch's count from the start to the question, whatever the stopwatch did. That is the date (`Timing`), and it is the least over all readings since
the start. Liars cannot move the figure outside the honest clocks. A book that had to go without such a reading is set a second time once it has one, and only that confirms it. Its first commit's stamp serves as a reading, since validators also gave that inside the command. `Bidding.revision` asks each time.

The read may show another machine's word. The start also has a lower bound, which allows for slow answers, a slow stopwatch, any sleep, and the time that a call lay in the desk's socket.

| the word is dated | so it was given | the command |
| --- | --- | --- |
| no more than 100 ms after the lower bound | before, or while both ran | overrides it |
| after the command's date | later, or while both ran | gives way, and says so |
| in between | nobody can tell | reads the clocks again, and if that does not settle it, sends nothing and fails |

This also covers the spread of honest clocks. If A has a receipt when B begins, B's read shows it, and B either goes above it or is not confirmed. If A has none, it has waited for one
far longer than the spread. Only an A that is killed, or is told not to wait, within the spread of its reading can be dated after the start of a B that follows at once.

## The desk

A call ends when its caller gives up, which the desk may notice much later. So after its read, and before it stores anything, the desk checks that the caller is still there: its connection
is open, or it asks again with its ticket. The date is no later than that check, so it lies inside the call. This needs nothing of the caller. One that has a ticket and is silent counts as waiting for a second,
and if the readings allow a later date than that, its instruction takes the earliest and is unconfirmed.

The page and the Python package also say when they made the call. That only lowers the start's lower bound, and never the date. A wrong figure can therefore cause a refusal, and no wrong order.

## A command that gets no read

It is sent, or stored, with the folder's last reading plus eight ninths of the stopwatch since, which has surely passed. It is unconfirmed. The folder also keeps the plain count.
At the next read `Hindsight` counts back from the new reading, by the stopwatch less [what has been slewed](bugs/slew-there-and-back-displaces-confirmed.md). The wall clock is no witness, since [its correction cancels its error](bugs/corrected-clock-displaces-confirmed.md).
If it was set before the word, the word has no count forward at first, but gets one if the stopwatch has counted all the time between the two reads.

| the counts from both sides | the word |
| --- | --- |
| lie within a second, the new reading's delay included | takes the latest of them, and can be confirmed |
| agree, but the new reading was slow | takes the earliest, and waits for a quicker reading |
| disagree, as after a slew, a sleep or a pause | takes the earliest that any slew allows, and stays unconfirmed until the trader gives it again |
| cannot be compared, since the machine had slept or restarted before it | takes the earliest that the stopwatch allows, if that has run since and the wall clock is right. It stays unconfirmed |

A clock that strayed did so before the word or after it, so the true time lies between the two counts. If another machine's word lies there too, that one stands, and lists ask the trader to decide.
The first row is inside the command because a command without a read waits 30 s for receipts. One that is killed, or told to wait less, counts as lasting a second.

## TypeScript

Sealing cannot wait, so an instruction there begins with the `client.lines` or `client.clock` that the manual asks for, and ends when `client.place` returns. Its date is that reading plus the stopwatch.
Within 9 s of the reading a slew can move it by a second at most. After that `place` first takes a new reading, and sends nothing if the two disagree by more. So here too a command counts as lasting a second.
The entry carries what the check needs, by the stopwatch that a machine's processes share. On another machine, or after a restart, the check fails and nothing is sent.

## Commands that overlap

They cannot always be ordered by their starts. Let A's only question take 3 s to be answered, with the clock reading T. In one world the question was slow, and A began at T - 3. In another
the answer was slow, and A began at T. Every message and every reading of A's clocks is the same in both. Let B begin at T - 1.5 with quick answers, and let its entry be held, so that A does not
see it. A must give its entry one date in both worlds, and is the earlier command in the first and the later in the second. In the second, B may even have ended before A began, so the date must be
above B's. In the first world the earlier start then wins. There the commands overlap, so that is where the promise has to yield. What holds is:

- The later start wins if it is later than the first command's date. That is after its start by the delay of its question, and up to a fifth of the time before it was asked.
- No command overrides a word that its read shows and that may have been given more than 100 ms after its start. The exception is a command during which both of its machine's clocks stood still.
- Otherwise one of the two stands, and it is the same for every reader.

The same two worlds show why a command with slow answers must sometimes refuse, though the other machine's word was in truth the earlier.

## What cannot be ordered

In each of these, two worlds give a machine the same messages and the same readings of its clocks, and the right order differs. Each has a marked test.

| case | the two worlds | what Gavel does |
| --- | --- | --- |
| slow answers, just after another machine's change | as above | It sends nothing and fails. |
| a stored change between two restarts or sleeps | The machine was down for an hour before the change and a minute after it, or the other way round, and its wall clock was wrong by the difference. Another machine's word lies in between. | The other word stands, and every list fails until the trader decides. |

Outside Linux, Gavel reads no clock that escapes a slew. A stopwatch that gains 10 s before a stored change, and loses them before the next read, then passes for a true one, and the change can displace a confirmed word.
To doubt every word within a ninth of the time to the nearer read was built, and taken back. With sound clocks and an hour's outage, a change would
lose to a colleague's from up to three minutes before it, and an unattended desk would pay the old price.

## A second reading

Another model read this page, though not the code. It found the argument about overlaps sound, and had the promise name both commands whose date can lie outside them: a killed one, and a saved TypeScript entry.
Its 2,147 generated histories had no wrong payment, and two faults that are mended. A folder's own commit had no origin, so slow answers could refuse its next book. And the entry that keeps a withdrawal's doubt was conditional, so it lapsed, and the list's note with it.

## What lost

| option | why not |
| --- | --- |
| date a desk's call by its caller's clock | a clock that is set meanwhile, or a browser elsewhere, would misdate a confirmed call. Callers without the field would still need the check |
| override a word of unknown order | it is right when the answers were slow, and pays a price that the trader had replaced when the questions were |
| bound the start from above by an earlier reading | a paused virtual machine makes that bound too early |
| order words after a restart by the wall clock | it may have been wrong then, and slewed right since |
| hold a book until a quorum gives its time | built first. Histories in which reads fail and entries get through showed that it loses books that count today |
| renew TypeScript's time every few seconds | 40,000 idle traders would each ask 14 validators |

## The cost

A withdrawal of a lot or a line that gets no read now takes a second entry, as a change does, and a book that gets no time takes twice its room. An unread entry's first date is early by a ninth of the time since its folder's last read, so if no read
follows before the close, it loses to what another machine said in that time. A command is refused if another machine changed the bid within its answers' delay before it. None of this was measured in a rush.
