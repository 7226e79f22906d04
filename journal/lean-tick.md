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
3. **The cost of a second is mostly packets that are not ticks.** There were 242 a second, against 231 in ticks. Heartbeats are a sixth of them. I wrongly put most of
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

## What each change gained

Times are ms in each second for one validator, from one run each on six shared cores. Where it could be, the variants ran side by side in one cluster.

| change | measured | verdict |
| --- | --- | --- |
| Compile after a twentieth of the calls | 7 validators, side by side, in two runs: the core thread 147 and 183 to 101, and 155 to 127 and 134. The compiler 91 to 130 before, and 23 to 36 after | kept |
| Quieter repair: ask at the lane's pace, get certificates from three peers, verify no list twice | not measured by itself, and the two overloads have not been run again | kept |
| Flat votes | 10 validators, side by side: the links' thread 65 to 62, and the core thread 85 to 87. That is within the noise. The work that it removes is four times as much with 21 | kept |
| Waves | 10 validators: all threads 246 to 225, and the core thread 94 to 84. With 4 cold validators and ticks delayed by 11 ms, the median went from 75 to 93 ms, and was 72 either way in the last 10 s | kept |
| Questions that ride on ticks (b0a37610) | no fewer packets with 10 validators, and about 4% fewer with 21. Each read waits up to two ticks longer | left out |
| Sweeps of the peers, 1 ms apart (238a9ed4) | 10 validators, side by side: the links' thread 74 to 81, and the core thread 95 to 92 | left out |

Compiling sooner is dearer for a cold process. A whole small rehearsal of five cold validators took 213 s of CPU against 154, and 41 s against 35. A fifth of the calls gained less, and a seventieth no more. Lower thresholds for the
optimising compiler alone left it 67 ms of work, and more inlining doubled its work for nothing.

With all code compiled sooner, a restart of every validator at the close took twice as long. A start runs much code only a few hundred times, and the compilers spent their time on that.
So only `gavel.core` has the lower thresholds. For the restarts, 4 validators with 9,000 bids shared 2 cores of a busy machine. The last two columns are from one run of 4 warm validators,
each with other flags, in the first minute of 400 bids a second. After that minute their core threads were within 3% of each other.

| compiled sooner | results after the restart, s | CPU of one process until then, s | core thread, ms a second | optimising compiler, ms a second |
| --- | --- | --- | --- | --- |
| nothing, in 3.0.0 | 25, 26, 27 | 13 | | |
| nothing | 30, 28, 28 | 14 | 178 | 103 |
| everything | 50, 53, 50 | 26 | 138 | 28 |
| **the core** | 29, 27 | 15 | 138 | 66 |
| the core, the node and the lanes' messages | 29, 27 | 15 | 146 | 64 |

All but the sweeps then ran against the start (a7487c5e and ecf7d07c), in turn, with 21 validators on 32 cores at 3,000 and 12,000 bids a second. Every bid still needed shares, which took half of the machine.

| | before | after |
| --- | --- | --- |
| core thread | 201, 187, 192 | 148, 145, 139 |
| links' thread | 104, 111, 113 | 95, 101, 94 |
| store's thread | 32, 31, 32 | 27, 25, 26 |
| CPU per bid, µs | 3,187, 2,741, 2,668 | 2,762, 2,719, 2,491 |
| rush wait, ms | 839, 375, 441 | 460, 577, 441 |

So the three threads cost a fifth less, where the aim was a half to two thirds, and the rush wait did not change. The compiler took about as much in both, unlike on the six cores.

## Wrong guesses

- I blamed the questions behind refusals for the packets that are not ticks, without counting them. Riding removed few. TCP's own acknowledgements are the next suspect.
- The benchmark first forced the time between ticks, and all the figures above but the median come from that. Each process then ticks in a phase of its own, so a wave's votes spread over
  several ticks, and the store woke as often as before. It now delays the ticks as a network does. Waves should gain more that way, but I have no warm pair of runs that shows it.
- I expected sweeps to save most of the wakings. With 9 peers, few packets come within a millisecond of each other, and the rest is a waking of its own. With 20 on a real network that may differ.
- Running most validators cold, to fit more on few cores, only overloaded them.

## What is left

After waves, the core and links' threads of one of 10 validators took 147 ms. Sleeping and waking were 30 of those, sockets and TLS 27, signatures and proofs 19, and weighing and decoding 7. One thread for
both would remove some of the wakings, but would put TLS and decoding in line with the tick at the peak. It was not built. Nor were sweeps of the clients' sockets, or later notices.
