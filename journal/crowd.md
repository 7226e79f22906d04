# The test of a crowd

Each of the client's rules had a test with one client, and the collapse needs thousands. `CrowdDay` plays 400 clients against 21 real cores in simulated time. Four are desks, with 30% of the bids.
Each packet and each request has a price. A seed draws up to seven faulty validators, restarts, a short loss of the quorum, and something that slows the rest. It names no class of the policy, so it can judge any.

    java -cp ... gavel.sim.CrowdDay 41 42 kill7+crowded45:1

A day takes about 20 s of one core. `CrowdTest` has a few.

## What it shows

Each cell is timely bids missed, of about 1,100; the clients' packets, which are 4,300 on a calm day; and handshakes. Each is one run of seed 1. "One timer" is an early form of the rival design, whose tries are all datagrams.

| day | 6.0.0 | [one budget](one-budget.md) | one timer |
| --- | --- | --- | --- |
| `kill7+crowded36` | 30; 10,662; 131 | 0; 5,079; 4 | 0; 6,695; 13 |
| `kill7+crowded45`, the collapse | 172; 10,414; 402 | 30; 6,580; 13 | 195; 10,818; 49 |
| `kill7+starve12` | 22; 7,096; 3 | 54; 6,191; 1 | 0; 4,591; 0 |
| `silent7+crowded30` | 0; 8,816; 41 | 0; 10,472; 118 | 0; 5,922; 26 |
| `kill7+delay120` | 20; 8,235; 7 | 4; 6,349; 0 | 6; 5,420; 5 |
| `kill7+delay240` | 152; 12,468; 11 | 158; 7,472; 6 | 174; 6,069; 8 |
| `busy1+blip1300`, the loop of one liar | 107; 9,144; 42 | 0; 4,390; 0 | 0; 4,097; 0 |
| `sit6+delay50` | 51; 9,883; 64 | 26; 9,157; 30 | 46; 6,651; 6 |
| `silent7+cold300+crowded20` | not run | 491; 29,156; 4,165 | 451; 28,655; 3,854 |
| 24 drawn days, in all | not run | 18; 130,000; 65 | 27; 120,000; 142 |

The first day is at the cliff: after other changes to the core, the budget missed 8 there. It misses none since a crash stops standbys.

The drawn days found that [liars chose whom a cornered client dialled](bugs/liars-choose-the-dial.md). Day 13, with one sitter and six others faulty, still keeps one bid out, and was not traced.

## What it cannot show

- **Reads.** `RollReader`, `Watch` and `Inquiry` use real sockets and clocks, so these are not whole traders. The read that waited on a stopped validator does not show, nor does the load of watches and awards.
- **The loop at a hung disk.** `hung1+blip1300` cost 6.0.0 nothing. That loop was found with two connections, and these clients have five.
- **The loop at the survivor of a restart.** Nobody bids before the restart, so the ticks' numbers do not drift apart. `busy1` plays that survivor's part.
- **A validator's port and threads,** which `Rush` only imitates. A starved survivor does not turn its clients away there.
