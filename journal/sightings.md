# Holders prove an urgent order's age

## The problem

Validators [gave up](late-orders.md) an order that voids bids 10 s after the close, since its date is only the exchange's word. So a revocation that all 21 held was lost in a longer outage, and a thief's bids counted.

## The options

| option | outcome |
| --- | --- |
| each holder goes on voting for what it had in time | Not built. It needs a whole quorum of holders, and a few that keep the cut out stop the log for good. |
| unsigned word from peers, repeated once 7 have given it | Not built. Liars can give two honest holders a seventh word and the rest none, and then neither the order nor the cut has a quorum. |
| the exchange collects 7 signatures, and sends the order again | Not built. It would close the case that is left, for a second round in three clients' commands and a second form of order. |
| keep the cut out for 10 s of time with a quorum | Dropped on paper. Heartbeats come before a process can vote, so the time could pass unused. |
| **holders sign when they had it, and pass that on** | chosen |

## The decision

A process signs a *sighting* as it stores an order. While the order would void bids, it sends its 7 earliest every 500 ms, and stores what it hears. The seventh time is one by which an honest validator had the order.
An order is overdue only if that time is past the limit too. A proof convinces anyone, so one honest holder is enough from then on, and may keep the cut out for as long as it takes.

A holder that had it in time, but has no proof, keeps the cut out until a quorum of voters has twice said what it has seen. Any quorum includes 7 of 14 holders.

A first design could stop the log. An earlier attempt with no proof waits for the cut, a later one with a proof waits for the earlier, and the cut waits for the later. So an order with a proof overtakes an overdue one (`anEarlierAttemptThatIsOverdueDoesNotKeepOutOneWithAProof`).

## The cost

- One signature and one stored value for each urgent order, and a message every 500 ms while one waits.
- After an outage, an order that 6 or fewer had in time delays the cut by about a second.
- Liars and the exchange can choose late among orders that one honest validator had in time and could show to nobody. Before, eight honest ones must have voted. They still cannot make one up.
- An honest validator whose clock is far behind signs an early time, so for this it counts among the six.

## What is left

Holders that never reach each other have only their own word. If the quorum that returns has fewer than 7 who own to it, the order is lost: say 14 held it, 7 stay down, and one lies or has lost its disk (`HeldBarsTest.norCanAHolderThatLiesLoseIt`).
That quorum sees just what it would if 6 liars had been handed a backdated order. Only the exchange's second round would tell the two apart.

A [second reader](bugs/later-amendment-displaces-a-proved-one.md) found no stopped log and no way to make an order up later, but two ways to lose one. One is fixed.
It also found the late choice wider than it looks. Votes in time were for a few blocks at one height, and needed eight honest validators up. Sightings need one, and cover all 256 orders of a key and kind. So after a deep outage, liars can pick among them.
