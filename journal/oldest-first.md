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

## Tests

`OldestFirstTest`, `OverloadTest`, `SlowClusterTest` and `ClientPolicyTest.anOverloadCostsOnlyTheLatestBids`. The tests that expected `busy` from a stalled or swamped lane now expect it to propose nothing.
`EntryQueueTest` went with the two waits that it held apart.
