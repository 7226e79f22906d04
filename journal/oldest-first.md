# In an overload, the oldest bid goes first

## The problem

A validator past its capacity answered `busy`. The bid then lost its place, paused for up to a second, and came back to be read again, while fresh ones went at once.
At three times the capacity, bids that were 10 s old missed the close, and others that were sent 8 s later counted.
Holding entries in place of refusing them [had been tried](bugs/newcomer-starves.md#an-overload-was-not-fair), and was not enough by itself.

## How it was measured

Seven cold validators shared two cores, and the load had two others, on a machine that was busy with other work. 2,000 accounts sent at a steady rate for 10 s, and the busiest sent a twentieth.
Every answer was checked against the result. A bid is *passed over* if it is missed while one that was sent a second later counts. Runs differ by a third, so only large differences mean anything.

## The steps

| step | why | what it showed |
| --- | --- | --- |
| hold entries in order, with lanes that wait for the shard's front, and let only a client's oldest held bid look elsewhere | each queue had moved at its own pace, and every waiting bid asked again every 2 s or sooner | 24,000 a second on shared connections: 111,618 passed over before and none after, with 5,600 and 8,600 counted a second. 9,000 on own connections: 39,227 and 13,444 |
| a lane that is behind passes entries on, and counts checked entries as waiting | after a pause of three validators, two lanes never moved again, and held their clients for 5 s | 902 and 3 passed over in two such outages, and then 13 and 0. No gain was seen at 9,000 a second |
| date an entry at the port, and let a connection keep its turn there for a request's worth | the busiest accounts lost seconds on the way to the core | within the noise |
| a new bid goes on a silent connection too, and does not wait for a handshake | bids lay at their clients with no place in any queue | in `ClientPolicyTest`'s overload, 44 and 44 passed over on two seeds, and then 11 and 0 |
| dial less after a late notice, and ever more slowly while handshakes are unanswered | that model had 1.4 handshakes for each bid | none passed over on four seeds |

The parts of a row were not measured apart. The start (4d769555) and the whole change then ran in turn, while the machine was far busier, with a load near 150. There was time for only one run of the change.

| passed over; counted | before | after | before, again |
| --- | --- | --- | --- |
| 24,000 a second, shared connections | 94,039; 47,891 | 0; 72,854 | |
| 9,000, own connections | 49,454; 21,977 | 12,600; 10,210 | 47,895; 13,581 |
| 3,000 for 14 s, own connections | 11,262; 24,225 | 1,359; 21,860 | |
| 1,000, own connections, and three validators paused from 5 to 3 s before the close | 473; 8,506 | 1,005; 5,810 | 1,543; 7,000 |

With own connections that run counted fewer bids than the start did, and these runs cannot say whether the machine was the cause. On quieter cores, earlier steps had passed over none in three runs of
the third row. In the fourth they had passed over none in three runs, and 13 and 482 when it was the validators' first outage, whose code was still cold.

## Does it cost bids?

Two more pairs compared the start with 1eb3f239, on the same busy machine. The first two rows had four cores for everything, and the others two for the validators. Each outage lasted 2 s.
Tests ran on the cores of the first *after*, and it was stopped early. There was no time for a third pair.

| passed over; counted | before | after, disturbed | after | before |
| --- | --- | --- | --- | --- |
| the processes' first 12 s: 3,000 a second, shared connections, an outage | 9,476; 14,241 | 0; 3,785 | 1,354; 18,285 | 7,310; 25,189 |
| 1,200 for 18 s, own connections that are new, an outage | 1,026; 18,675 | 6,954; 12,029 | 0; 21,506 | 279; 20,575 |
| 1,000, own connections, an outage | 466; 4,109 | 1,347; 4,376 | 19; 9,326 | 10; 9,395 |
| 9,000, own connections | 37,841; 21,103 | | 3,025; 36,036 | 45,856; 31,103 |

In the last row's second pair the validators used 16 core-seconds. Compilers took 3.8 after and 3.5 before, the bid port 2.6 and 2.8, the core 2.8 and 2.6, and the accepting thread 0.6 and 1.4.

I suspected the lead of 200 ms: if word of the front takes longer than that to go round, lanes wait with time to spare. So eight such clusters ran side by side on 32 cores (f803b673, whose `x/run` has the commands).
That was too many, and the host was short of cores too. All three rounds ran out of time before 9,000 a second, and one counted nothing in any build. These are the bids counted in the other two.

| | first 9 s, 2,500 a second, shared | 1,200, own and new, an outage | 1,000, own, an outage |
| --- | --- | --- | --- |
| before | 4,289; 4,795; 5,716; 8,115 | 3,599; 4,931; 4,662; 6,577 | 4,321; 4,806; 4,262 |
| after | 3,549; 3,381; 4,525; 3,451 | 6,391; 6,260; 7,253; 5,780 | 3,322; 3,820; 3,286 |
| a lead of two receipt waits, up to 800 ms | 3,440; 2,498; 3,240; 3,409 | 4,471; 5,493; 7,675; 7,651 | 4,273; 3,390 |
| the same, and no bid goes on a silent connection | 2,847; 2,068 | 6,255; 4,808 | 3,558 |
| no lane waits or passes on | 3,055; 4,037 | 3,601; 6,354 | 4,988 |

So the loss at three times the capacity did not recur. But validators that are cold and starved count about a third fewer bids in their first seconds, and the lead is not why.
The most starved also counted a fifth fewer after an outage, while they passed over at most 160 bids in place of 2,195 or more. One run points to the lanes' waiting or passing there. No variant was clearly better, so none was taken.

## The rule held only narrowly

After unrelated changes, `ClientPolicyTest`'s overload passed over 5 bids. I first suspected the notices that now leave together, but the simulator does not run that code.
A trace showed that the ports' queues differed by seconds, and that all five bids had first gone to the same long one. Among silent connections a client chose the one that it had
heard last, so it sent bid after bid behind its own unanswered ones. A client at a long queue lost them all, and one at a short queue got a very late bid in.

The *span* runs from the first bid that is missed to the last that counts, and the test allows less than 1,000 ms. Each option ran alone.

| option | span in ms, from seed 1 on | mean bids counted |
| --- | --- | --- |
| as it was | 1,296, 729, 895, 870, 619, 642, 719, 965 | 628 |
| **among silent connections, choose the one with the fewest unanswered entries** | 820, 598, 763, 636, 544, 775, 719, 609 | 611 |
| older bids go along with a new one on a silent connection | 1,019, 797 | 630 |
| a new bid goes on two silent connections | 565, 755 | 565 |

The chosen one is better on six seeds of eight, and worse on one. It counts 3% fewer bids, with slightly more pings and requests. It was not measured on real processes.
It evens the queues out and bounds nothing: a client's first bid still cannot know which queue is long.

## Turns on a slow core

On a crowded machine `SeveralDaysTest` passed over 19 bids, from 2.4 s before the close. Datagrams and standbys were new, and I suspected them. Neither showed in the traces.
I played the test's two days on four cores beside busy loops, and logged each entry's steps at the client and the validators. The first day, whose validators are cold, had the trouble.

Clients' requests and peers' messages reach the core thread in turns. A turn was a slice of the clock, 6 ms and 0.5 ms, and each queue had one in each pass through the thread's events.
A starved thread's pass takes 100 to 400 ms, and one cold task or one preemption uses up a slice. So both queues got far less than came.

| queue | what the trace showed | change |
| --- | --- | --- |
| the port's | Requests waited for 2 to 6 s, where no lane's head counts them. A connection kept the turn for 1,024 entries, so its requests of 0.3 s went ahead of another's of 2 s | caa41e2f: the order of arrival, with at most 1,024 entries of each sender in line. A turn takes 1,024 however long that lasts |
| a peer's | 52 messages waited for 1.2 s. That peer's lane halted for want of votes, word of the halt came late, and entries were passed to it. Those that it passed back were still unread at the close | 2375fc73: a turn may last 1/n of the time that it has waited. Six liars of 21 can so lengthen a pass by 40% |

Each figure is one first day of 1,500 bids. A bid is *overtaken* if it is missed while any that was sent a second later counts. That is stricter than the check, which needs a witness from the same load host, stamped a second before the close.
The machine was busy with other work too. Old and new builds ran in turn, but for three of the six in the third row.

| | loops | failed the check | overtaken | counted |
| --- | --- | --- | --- | --- |
| 6bd8f80c | 4 | 3 of 5 | 205; 132; 117; 106; 0 | 475; 821; 1,110; 940; 1,382 |
| the port alone | 4 | 0 of 3 | 18; 379; 19 | 500; 762; 1,143 |
| both | 4 | 0 of 6 | none | 1,285 to 1,413 |
| 6bd8f80c | 6 | 0 of 3 | 31; 353; 0 | 974; 434; 89 |
| both | 6 | 0 of 3 | 0; 0; 145 | 1,288; 1,378; 970 |

In the run with 145, one validator ticked only once a second, and so passed nothing on. The client whose trace I read was starved too, and saw its first receipt 0.3 s before the close.

### A patience that outlasted the close

`RehearsalTest`'s two sitting liars also cost bids on four busy cores. A client that had just waited 3 s for a receipt allowed the next one 4.5 s, whatever time was left.
Now a wave is late after half of the time left, or after a second if that is longer. So a cluster whose receipts take under 0.6 s gets no more copies than before.
Three runs had passed over 70, 35 and 18 bids, and two with the limit passed over 30 and 10. That is within the noise, and the change rests on its case in `SlowSitterTest`.
Holding the gaps of an outage to a second as well gave 29 and 0, and was dropped. A liar that names all the others as laggards still draws a slow client's next bids.

## Options that were not built

| option | why not |
| --- | --- |
| an age that the client states | anyone can forge it |
| a validator remembers when it first refused an entry | the retries would still take the capacity, and a client returns only every second or two |
| senders take turns, as before | an account's tenth bid then waits ten rounds, while another's first goes at once |
| a lane waits for the slowest | one liar could stop the shard |

## Wrong guesses

- A heavy account first got one place for seven of the others'. A client uses few validators, so the busiest honest account was a third of one lane, and fell seconds behind.
- Entries were first passed on unchecked. Under a flood of forgeries the helper then took the validator for a forger, and honest bids waited 2 s in vain. The rush wait was 2,419 ms, against 857 before all this and 502 once mended.
- I had hoped to delete the client's `Backlog`, `Convoy` and `Window`. A validator with no quorum must still refuse at once, since others may have one, and a queue has a bound. So they stay.

## What is left

- With a client for each account at three times the capacity, these validators could not even read the requests as fast as they came. A request has no date until it is read, so bids are still passed over there.
- A command that starts in such an overload needs 10 s or more for its handshakes and reads, and often misses the close.
- A bid whose validator lies or dies goes to the back of another queue. So does one that finds 32,768 entries waiting.
- A request can now be held until the close, and clients stop waiting for a silent one after 15 to 30 s. Its entries keep their places.

## The rules in brief

There is one rule: an entry keeps its place until it is in a batch, and the oldest goes first. It is refused as `busy` only if the queue is full or has stopped moving.

- **Its place** is its arrival, or its revision if it was held up on its way. A trader could misdate entries, so each validator believes an account 256 times in an auction. An account with many entries waiting takes turns with the others.
- **A slow disk or voter** makes rounds longer and batches larger. A lane stops only after 3 s without a certificate, or after 600 ms if the trouble is its own.
- **The lanes keep abreast.** One that is ahead waits, and one that is far behind passes its oldest entries on. The n-q slowest are not waited for, so liars cannot hold the shard back.
- **A validator that is stuck, cut off or starting** sends its clients on, because it may be the only one in trouble. It keeps the entries that were waiting. In the last 6 s a client asks one such validator to keep its new bid too.

## Tests

`OldestFirstTest`, `ArrivalOrderTest`, `InboxTest`, `OverloadTest`, `SlowClusterTest` and `ClientPolicyTest.anOverloadCostsOnlyTheLatestBids`. The tests that expected `busy` from a stalled or swamped lane now expect it to propose nothing.
`EntryQueueTest` went with the two waits that it held apart.
