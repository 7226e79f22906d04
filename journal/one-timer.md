# One timer for a waiting client

## The problem

A slow cluster made its clients send more: [seven rules](one-budget.md#the-problem) each looked elsewhere by themselves. Two answers were built side by side. [One budget](one-budget.md) keeps those rules and makes them pay.
This one replaced them with one timer for each client and shard. **It lost [on separate machines](#on-separate-machines),** and is in the history as a commit and its revert, both named "Pace all that a client sends with one timer".

## Its rules

Times are for a round trip of 20 ms.

| when | what goes |
| --- | --- |
| a new bid | one request, to the validator that last served it quickly, with the client's bids that no validator has. A standby goes with it while the cluster has time |
| a closed connection, or a refusal | one request to the next connection, at once |
| `busy`, no quorum or a failure | the same, but each validator has one such turn among all of the client's bids, and in a slow cluster each bid has one |
| no notice after 50 ms, or longer in a busy cluster | one more request. After two silent validators, a ping on each other connection, and the bid goes to the first that answers |
| a notice, and no receipt after 145 ms | an *offer* to two others, and after as long again to two more |
| a holder tells of a long wait | that puts the offers off for up to 1 s, but never past the last call, 400 to 550 ms before the close. All four then go together |
| no receipt for 400 ms | the timer rests for a third to two thirds of the wait so far, up to 2 s. Bids, reads and pings all wait for it, and bids that are due share a request. Only a verified receipt, or a last call, ends the rest |

- **An offer costs one datagram.** A validator takes it only if its receipts are quicker than the bid has waited, and otherwise sends nothing. One that has just let an offer pass, or told of a longer wait, gets none for 2 s.
- **Laggards get no offers,** since every receipt may be waiting for them. At the last call that takes two validators' word. A notice that names a quorum is ignored, and its author loses the next bid.
- **Dials.** A client that knows under three validators dials freely, and connections that have just broken count. Further dials are 0.25 to 8 s apart. From 2 s before a slow close until 3 s after, a client dials
  only if it has one connection, or all of them say that they hold its bid, or all are silent in a cluster that was quick.

`Sent` counted by reason, and a real day's verdict had those counts for each of the eight seconds around the close.

## Against the budget, in the simulator

`CrowdDay` with seeds 101, 102 and 103, which neither design was tuned on, in simulated time. Each day has about 1,100 timely bids. The timer's tries are all priced as datagrams, since they are.

| day | missed: budget | timer | thousand packets: budget | timer |
| --- | --- | --- | --- | --- |
| `kill7+starve12` | 27, 23, 115 | 33, 0, 4 | 6.0 to 6.7 | 4.9 to 5.6 |
| `kill7+starve20` | 142, 198, 353 | 86, 43, 82 | 6.3 to 6.7 | 5.4 to 5.5 |
| `kill7+delay120` | 33, 18, 4 | 10, 8, 10 | 6.3 to 6.6 | 5.0 to 5.2 |
| `kill7+delay240` | 140, 152, 188 | 129, 112, 161 | 7.0 to 7.3 | 5.4 to 5.6 |
| `kill7+crowded36` | 0, 0, 0 | 0, 0, 0 | 4.7 to 5.4 | 5.4 to 5.7 |
| `kill7+crowded44` | 10, 0, 0 | **111, 156, 94** | 5.0 to 5.7 | 10.0 to 10.6 |
| `crowded55` | 579, 477, 600 | 470, 368, 368 | 13.8 to 14.4 | 12.9 to 14.1 |
| `silent7+crowded25` | 0, 0, 0 | 0, 0, 0 | 5.4 to 5.6 | 5.1 to 5.7 |
| `silent7+cold300` | 3, 3, 3 | 5, 4, 6 | 34 | 31 to 33 |
| `sit6+delay10` | 0, 0, 1 | 0, 0, 0 | 6.3 to 6.6 | 5.3 to 5.5 |
| `sit6+delay50` | 26, 64, 40 | 37, 28, 45 | 8.4 to 8.5 | 6.7 to 7.8 |
| `stall6+delay36` | 17, 10, 19 | 11, 4, 15 | 8.8 to 10.1 | 6.0 to 6.4 |
| `busy6+crowded20` | 0, 0, 0 | 0, 0, 0 | 6.8 to 7.2 | 4.8 to 5.0 |

Against liars the timer's slowest 1% took 260 to 286 ms where the budget's took 400 (`sit6+delay10`), and 122 to 134 where it took 702 to 752 (`busy6`). With seven silent it took 200 against 160, and it dialled 10 to 26 times against 0 to 5.

`kill7+crowded44` led to two more rules, after every other figure here was taken. A client that has just seen a connection break sends no standby, and gives a notice 280 ms, as the budget does. Nor does one whose last
receipt took over 110 ms send a standby in the last 8 s. Seeds 101 and 102 then missed none, with 4,200 packets, and `crowded55:102` missed 3. Those are the seeds that showed the fault, and the simulator's tests were not run again.

## On separate machines

The real day on the same 21 four-core machines and rows, 20 ms apart and all with AVX-512. Each cell is one run. The timer's build was earlier than the one above: it also believed a notice that named a quorum, and dialled less when all its connections were silent.

| | budget | timer |
| --- | --- | --- |
| three restarted and seven killed: timely bids missed, on all load hosts but one | 2 | 118 |
| on that one, a half-speed machine whose cores were full all day | 4,161 | 4,791 |
| the median host's rush wait, ms | 569 | 840 |
| the result, s | 4.3 | 4.3 |
| liars: missed | 0 | 8 |
| the rush wait, ms | 815 | 2,107 |

| what the timer's clients sent on the first day, by second from the close | -3 | -2 | -1 | 0 | 1 |
| --- | --- | --- | --- | --- | --- |
| first tries | 32,490 | 34,213 | 40,337 | 9,013 | 206 |
| standbys | 11,105 | 5,381 | 2,918 | 0 | 0 |
| passed on, one for one | 1 | 1,922 | 895 | 1,931 | 463 |
| further tries, for a late notice | 6 | 1,732 | 16,040 | 12,918 | 4,859 |
| offers | 29 | 1,738 | 12,991 | 3 | 0 |
| pings | 1,312 | 2,005 | 17,479 | 20,818 | 4,260 |
| dials | 935 | 2,286 | 5,376 | 2,989 | 788 |
| further turns of reads | 49 | 4,193 | 3,309 | 7,066 | 29,498 |

**Late notices made most of the load, and the timer did not bound them.** It rests only after 400 ms, and most clients have one bid, whose further try and pings all go before that. On real machines a notice waits in the
same queues as every other packet. `kill7+crowded44` shows the same failure, and the two last rules aim at it, but they were never played on these machines. The liars' day was not traced.

## What each part is worth

| offers at a time, on `sit6+delay10` | slowest 1%, ms | thousand packets |
| --- | --- | --- |
| one | 408, 387, 401 | 5.0 to 5.2 |
| **two** | 286, 260, 275 | 5.3 to 5.5 |
| four | 256, 255, 255 | 5.7 to 6.3 |

None missed a bid, since the last call sends all that are left. On `kill7+crowded36` the width made no difference in two seeds of three.

| | with standbys | without |
| --- | --- | --- |
| `silent7+delay20`: slowest 1%, ms; missed | 327 to 343; 0, 0, 0 | 340 to 349; 0, 0, 3 |
| `kill7+crowded36`: the same | 232 to 299; none | 144 to 194; none |
| `kill7+crowded36`: thousand packets | 5.4 to 5.7 | 3.6 to 3.9 |
| `crowded55`: missed | 368, 368 | 0, 56 (the first seed's run was cut off) |

**Where packets are dear, the standby is what tips the cluster over.** It pays only against [a stall in a cluster with time to spare](standbys.md#the-standby), which `ClientPolicyTest` demands. The budget missed 477 to 600 on `crowded55` too, so it may gain by sending fewer.

## Wrong guesses

- **One timer would bound the crowd.** It bounds a client with many bids, or a long outage. A crowd with one bid each is bounded only by what a bid sends in its first 400 ms.
- **Further notices looked like pure cost.** With two starved survivors, ignoring them sent 50 to 100 offers every 150 ms where heeding them sent under 21, and receipts took 600 ms against 200. A first notice is stale just when the wait begins to grow. They stay.
- **`withinMs` was to go.** Without a condition every validator takes the copies of a slow cluster. With the bid's whole age as the condition they still took 1.7 requests for each bid, so it is three quarters of that while the holder has an excuse.
- **A first gap of 400 ms** cannot save a bid that is due 400 ms before the close, so only the rest begins then.
- **Offers to everyone** kept two starved survivors over a second behind, and half the bids of the last 2 s missed.
- **Counting a holder's wait from the bid's start** made every bid that had waited out an outage look sat upon: 4 to 5 requests for each, and the ports stayed full for 4 s.
- **A validator that was overtaken ranked below a laggard,** which sent clients to the starved ones.
- **It would be half the size.** The package had about 2,970 lines, against 3,530 before and 3,850 with the budget. Over a third of it weighs answers and keeps connections, and each of the rules above needed its own exceptions.

## What stands in the way

A sitter in a slow cluster still costs the last second's bids (`sit6+delay50`): an honest validator declines the offer, since it cannot tell that no lane has the entry. One that looked the entry up before declining could.
