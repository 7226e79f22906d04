# A lean tick

## The problem

Ticks took 750 of a bid's 1,834 µs on the standard day. A fit on one machine gave each validator 2.6 ms for a tick and 76 ms
for every second, whatever the ticks and bids. A bare program with the same messages, signatures and sync takes 1.25 ms for a tick and nothing for a second.
[Earlier profiles](shorter-ticks.md#what-is-left) were flat, so I first wrote `benchmarks/tick-cost.py`, which makes that fit for each thread.

## The roofline

| for one of 21 validators | floor |
| --- | --- |
| a tick with 21 batches: 20 packets each way, 54 signatures checked, 23 made, and a sync | 1.25 ms of CPU, measured on the bare program |
| 59 such ticks a second | 74 ms, or 125 µs a bid on the standard day |
| the length of a tick, 20 ms apart | 10.5 ms of network and 1.2 of sync |
| a receipt: the client's round trip, half a tick, and three more | 62 ms |

## Where the time went

Six cores could not carry 21 validators, so this is 11 warm ones at 26 ticks and about 1,000 bids a second, sampled by async-profiler with kernel stacks. The cores
were shared and nearly full, which makes everything about twice as dear. The fit for that run was 2.3 ms a tick and 203 ms a second.

| ms in each second, for one validator | | does the bare tick have it? |
| --- | --- | --- |
| making and checking the ticks' signatures | 17 | yes |
| sending, receiving and TLS | 27 | yes, with about half the packets |
| writing and syncing the log | 12 | yes |
| hashing, filing and deciding: `TickInbox`, `Voter`, `Replica`, `Proposer` | 47 | only the hashing |
| weighing and decoding messages | 16 | no |
| sleeping and waking, on three threads | 26 | on one |
| RocksDB, and the store's queue | 11 | no |
| Netty's loop and the links' own work | 19 | no |
| timers: the opening 8, repair 5, receipts 2, the log 2, health and heartbeats 2 | 19 | no |
| **the optimising compiler**, which the fit leaves out | **120** | no |

That gave five causes.

1. **The tick's code was not compiled.** 35 of the core thread's 129 ms were in the interpreter or in code that still counted its branches, and
   9 more in stubs for calls through interfaces. A method needs 5,000 calls, and one that runs once a tick gets those in 85 s. One in a timer never does.
2. **A path costs what it takes to fetch its code, and hardly more for more data.** With 7 validators a tick cost as much as with 11. So the lever is how often each path runs.
3. **The cost of a second is mostly packets that are not ticks.** There were 242 a second, against 231 in ticks. Heartbeats are a sixth of them. I put most of
   the rest down to the two questions by which a validator confirms a refusal, which all peers answer, and each of which wakes two threads at both ends.
4. **Votes were decoded into objects**, through boxed numbers, although a tick's lists nearly all have the same bytes.
5. **Repair feeds an overload.** Two runs on too few cores fell to 3 or 4 ticks a second, and stayed there even at 300 bids a second. Owners asked
   for votes again because ticks were slow, every peer answered with certificates, and the owner verified all 20 answers. That was 36 to 45% of the core thread, and the ticks' own steps under 15%.

A client's request, with a connection for each account, cost about 200 µs on the bids' threads there. Writing the notices and the receipt was 38%, waking 14%, reading and TLS 11%,
parsing the query string 6%, and encoding the receipt 4%.

## The plan, in the order of the expected gain

1. Compile sooner, so that the warm-up reaches the tick and the timers.
2. Let slow ticks set off no repair. That is for the rush wait.
3. Propose in waves until the last 10 s, so that each path runs in one tick of three.
4. Let small messages ride on ticks, and timers on wakings that happen anyway.
5. Keep votes flat, and count equal lists together.
6. Read the peers in sweeps.
