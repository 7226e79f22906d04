# Fewer wakings and packets until the close is near

## The problem

After [key links](key-links.md) and [the lean tick](lean-tick.md), a bid cost 1,263 µs on 21 separate four-core machines, with a client for each account. The aim was 650.
That is 740 ms in each second for one validator, against 380. No earlier profile had all 21 validators at full speed, so this began with one from those machines.

| ms in each second, for one validator | | it follows |
| --- | --- | --- |
| the core thread: ticks' and acks' signatures 46, new bids' checks 26, the rest of the ticks about 85, and much that is under 15 | 239 | mostly waves |
| the links' threads, of which waking is a quarter | 98 | packets |
| the store and RocksDB | 46 | waves and bytes |
| the bids' thread, of which waking is a quarter | 72 | requests |
| handshakes and accounts' proofs | 67 | connections |
| workers: seven checks of each signature, the book, the tally and the opening | 187 | bids |
| the compilers 38, and the collector 20 | 58 | |

The profile is flat. The kernel has 130 of those, and curve arithmetic about 160. Even with no ticks at all, a bid would cost about 700 µs.
So **650 cannot be had from the tick alone**, and the bare program behind that aim left out the handshakes, the compilers and most of the filing.

## How it was measured

Five cores cannot carry 21 validators: they fell to 12 ticks a second, and the profile showed only repair. What worked was to start all 21 in one JVM, so that
the code is compiled once, and to run it and the load under `faketime -m -f '+0 x0.22'`. Each then had 60 ticks and 6,400 bids in a second of its own clock, from 3,000 clients.
Its figures compare only with each other. Each row is one run of 3 s by that clock, sampled without the clock's own cost, and runs differ by about 5 ms.

| ms a second | core | links | store | wakings of the first two | verdict |
| --- | --- | --- | --- | --- | --- |
| before | 121 | 85 | 18 | 1,878 | |
| sweeps of the peers, riders and rough timers | 119, 121 | 58, 57 | 19, 19 | 1,027, 914 | kept, but for the sweeps |
| and one check of signatures in a tick, and both of a refusal's questions at once | 117 | 58 | 20 | 910 | the questions kept |
| and no separate confirmations on a busy link, on later code | 109 | 50 | 17 | 862 | kept |
| that, with one thread for the core and the links (6d6acbe9) | 164 | 0 | 20 | 599 | left out |
| the second row, with one wave in each 80 ms of the clock (ac0b0f45) | 96 | 38 | 14 | 792 | left out |
| the third row, with the JVM's own inlining limits | 134 | 63 | 23 | 994 | left out |

The three changes of the second row were not timed apart. By the profiles, sweeps took the links' sleeping and reading from 47 to 35, riders took their writing from 33 to 19, and
the core's sleeping fell from 17 to 11. A quarter of the messages between validators were heartbeats, or the questions behind refusals.

Sweeps of the clients' sockets, 6 ms apart, gained nothing at that run's 300 bids a second for each validator. A validator on the standard day has twice as many. At that rate,
four ordinary processes side by side, two with sweeps and two without, spent 74 and 69 ms on the bids' thread against 90 and 96.

All of that together (16ba2a47) then ran against the same code without it (ad00fabe), in turn, with 21 processes on a quiet 32-core machine and shared connections:
`benchmarks/tick-cost.py --rates 9000 --delays 13 --step 20`. Every promise held.

| | without | with |
| --- | --- | --- |
| µs a bid during waves, without the compiler | 1,351, 1,301, 1,184 | 1,086, 1,094, 1,041 |
| the links' thread, ms a second | 129, 127, 114 | 71, 73, 68 |
| the core thread | 185, 180, 160 | 151, 155, 145 |
| packets a second | 1,880, 1,879, 1,916 | 1,347, 1,354, 1,350 |
| a typical second's 99.9th percentile of the wait, ms | 246, 254, 243 | 245, 244, 248 |
| rush wait, ms | 997, 680, 699 | 796, 699, 632 |

## Why sweeps were taken out again

Separate machines showed a price that one machine had hidden. These are one standard day each, with other changes between them, and the disks were slower on the second.

| | without | with |
| --- | --- | --- |
| CPU per bid, µs | 1,263 | 1,082 |
| a tick, ms | 15.3 | 16.4 to 17.2 |
| during waves: the median, and a typical second's 99.9th percentile, ms | 91, 162 | 104, 192 |
| the same in the last 10 s, where none of this applies | 94, 242 | 96, 184 |

I had assumed that the worst second is always among the last ten, so that a few milliseconds before those were free. On the second day it was 30 s before the close.
The rush wait ranks above CPU, so all that is on a receipt's path was removed: both kinds of sweep, and the single check of signatures. 2bd6da04 has them.

What stays is off that path. Heartbeats and questions ride on ticks, routine timers wait up to 10 ms for another waking, a refusal asks its two questions at once, and a busy link
sends no separate confirmations. Those account for the packets, and by the profiles for about half of the time saved. **They were not timed without the sweeps**: the only run was on an overloaded machine.
A riding question and its answer wait a tick between them, so `Thrift` allows that only after a second of unbroken ticks, and never from 10 s before a close until its settlement.

## What was left out

- **One thread** saves a third of the wakings and no time. At the peak it would also put TLS in line with the tick, and a core that stood still would look like a dead link.
- **Slower waves** are the only large saving left, and are about a tenth. They would add 16 ms to the median and 32 to the tail, which ranks higher.
- **An account's number in place of its key** saves a sixth of the links' bytes. TLS and copying are about 12 ms a second, so it would gain 2. It was not built.
- **Fewer handshakes.** A client's five connections are what serves it when seven validators vanish. Spares that proved no account would save about 30 ms a second, but a copy
  would then go by the strangers' thread. Only session tickets and a repeated lookup of the thread's clock were removed, which were 4 of the 67.

## With seven validators gone

In the 3 s after seven fell silent, a survivor spent 5.4 s: 1.0 in the compilers, and 1.0 on the bids' thread, half of it in writes. Two changes followed, and neither has been timed.
While receipts take over 200 ms, a request's three notices share a packet. And the compilers' threads all begin with the process, since a second one had begun after the warm-up lowered their priority.

The compilers are busy because the failure takes branches for the first time, and the JVM throws that code away. These are small days on four warm validators, on five busy cores,
with one silent from 3 s before the close. Semicolons part the three pairs of runs, of which the last two had no links. The rush waits ranged from 455 to 2,771 ms, and show nothing.

| | methods thrown away in those seconds | CPU per bid, µs |
| --- | --- | --- |
| as it is | 68 and 107; 84; 131 | 1,433 and 1,445; 1,011; 1,001 |
| with failures and copies in the warm-up (a05f0b41) | 67 | 1,391 |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 18; 15; 12 | 1,295; 953; 829 |

The flags won each pair, but [cost 8% on a larger day](jvm.md#the-compiler), where compiling counts for less. They stay off until a whole day on separate machines has decided it.
Accepting peers' handshakes on the bulk thread would have moved 20 ms a second off the ticks' thread, but logged errors at a shutdown, and was not committed.

## Wrong guesses

- I expected the kernel to be over half of a validator's time, because it is on the whole machine. Most of that is the tunnels' own process.
- [The lean tick](lean-tick.md) found no gain in sweeps or riders. It had 10 validators, where few packets come together and there are a quarter as many answers to questions.
- Ticks are paced by the network, so a cheaper tick is partly spent on more ticks. Checking signatures once took them from 58 to 62 a second.
