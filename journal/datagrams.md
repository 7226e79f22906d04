# Datagrams, late notices and the load hosts

## The problem

On separate machines a real day missed 3,082 timely bids, and a validator sent 57,000 TCP segments in the last second for 2,500 bids of its own. Five of 40 load hosts had 92% of the misses.
These are that day's waits at one healthy load host, beside the median validator's segments.

| seconds before the close | 40 | 8 | 6 | 5 | 3 | 1 |
| --- | --- | --- | --- | --- | --- | --- |
| programs' median, ms | 100 | 132 | 158 | 206 | 240 | 245 |
| its rows in that second | 169 | 390 | 454 | 513 | 652 | 680 |

So an eighth more load added 50 ms, and every host showed the same step. That looks like a queue which fills, and then feeds itself.

## What a packet costs

The 57,000 had been read as packets of ours. They are the kernel's `OutSegs`, which also counts the tunnel's own TCP: a segment for each 1,448 bytes, one for each small packet that it wraps, and its acknowledgments.
Taking out 0.9 segments for each KB, the tunnel's main thread used 22 to 26 µs a segment on validators and load hosts alike, although those send 25 times fewer bytes. So bytes are cheap, and by this estimate a validator handled about
20,000 packets a second, in and out, at 55 µs each.

## The census

`benchmarks/distant-day.sh` now counts the last 5 s by direction and size, which tells the kinds apart under TLS. These are real days on four validators. Each column is one run.

| packets for each row | TCP, 8,376 rows | with datagrams, 1,246 rows |
| --- | --- | --- |
| requests and standbys | 1.49 | 1.95 |
| notices and receipts | 1.61 | 2.05 |
| bare acknowledgments | 2.35 | 0.44 |
| handshakes, proofs, rolls, pings and closes | 0.42 | 0.45 |
| all | 5.9 | 4.9 |
| **all, for each request that has a standby** | **7.8** | **4.9** |

The first day was fuller, so its busy accounts put 1.3 rows in a request. A request is five packets on TCP, and a standby two. No frame is written apart, and there are no window updates.
A connection is 14 packets to open and close, and 5 more to prove an account. The peers' traffic is one segment for each tick and peer, and an acknowledgment for about one in five.

## The options

| | a request | with its standby | why not |
| --- | --- | --- | --- |
| TCP | 5 | 7 | |
| no notice unless the receipt is late | 4 | 6 | Linux holds an acknowledgment for 40 ms at most, so one takes the notice's place. And a dead validator would cost a receipt's whole timer |
| TCP's own acknowledgment as the notice | 4 | 6 | It needs a call that Java's sockets lack, a proxy gives it for a dead validator, and a paused process gives it too |
| no standbys | 5 | | The peak already has none. Before it the cores are idle, and they halve the tail from stalls |
| QUIC | 5 | 7 | It acknowledges as TCP does |
| **datagrams beside the connection** | **3** | **4** | chosen |
| the same with no notice | 2 | 3 | With 7 silent, a third of the small accounts' bids would wait out a receipt's timer |

Only the first and the chosen one were built. The roofline is 2.

## The design

The policy already has a timer and copies for whatever goes missing, so it needs no transport that resends. It does need to know that a request is over, before it calls a bid refused. [The format](datagrams.md#the-format) is small because the TLS connection does the rest.

- **The key** goes in the connection's first ping, and costs no packet.
- **A probe comes first,** with an echo as long as the longest reply. A firewall, a proxy, or a path that drops fragments leaves the client on TCP, and no bid finds that out.
- **Only a request that has somewhere else to go** is a datagram: a first one, a standby, or a copy that may be refused. A copy that must arrive goes on the stream, and so does a burst.
- **A ping settles.** The client already pings after 500 ms of silence. The pong names what is still under way, and the rest has failed as "may have arrived". The link then probes again.
- **Strangers cannot use it,** and replies go only to the stream's address. So it passes by no budget, and reflects nothing.
- **A liar gains nothing.** It could always lose a request, or hang up on one.

It costs about 400 lines, a UDP port, two packets for each connection, and a ping every 45 s on connections that bid, since datagrams do not keep the stream in a NAT's memory.
The simulator has no datagrams: to the policy a lost one is a request that fails, which it has.

## Late notices

A notice was late after 50 ms, or 75 with a standby, whatever the cluster had said of itself. Notices wait in the same tunnels as ticks. So once a tick took 40 ms most were late, and each cost a copy of 5 packets or pings of 12.

| while validators say that | a notice may take | and then |
| --- | --- | --- |
| receipts take over 65 ms | as long as that, from 75 to 125 ms | one copy, or pings if there is no time for a copy to meet a dead validator too |
| receipts take over 400 ms | half as long, up to 400 ms or half of the time that is left | one copy |

A receipt's timer now also allows for the time that its notice took. In a slow cluster no copy goes to a validator that has refused one in the last second. A held bid asks again only 2 s after the close, and while one is held its client
dials none from 2 s before the close until 3 s after. The price is paid by a client whose five connections all lead to liars, three in 10,000: its bids of the last 2 s can miss.

The first form of that rule held for any client that had heard a validator, and the second for any that had been told of a long wait. Both failed two outage cases of `ClientPolicyTest`: after an outage the waits are long,
and a client that is cornered by false refusals must dial. The same test showed that one stalled validator's outlook switched a client's standbys off. That now takes two requests' word, and none from an owner whose standby stood in.

`RushWaits crowded` was meant to show each rule's gain, and cannot. At 22 µs a packet it is calm, and at 30 or 45 it collapses whatever the notices do, since each of its few requests blocks a port for 10 ms or more.

## The load hosts

| host | missed | what its samples and waits show |
| --- | --- | --- |
| two | 1,161 and 120 | A young collection began 2 s before the close. On the first, waits rose from 0.25 to 1.5 s with 0.8 core idle, and its packets halved |
| two | 1,172 and 234 | 1 to 2 cores were stolen, and none was idle |
| one | 144 | One desk's account gave 1,300 rows a second, and its waits grew while the programs' did not |

A row allocates about 165 KB, a fifth each in sealing and in checking certificates. The heap was collected 18 s before the close and had 3 GB of headroom, which ran short just at the peak. It now has half of the machine's memory.

A put took the folder's monitor three times, on four threads. Those that wait together now share each look, and the lock's timer wakes ten times a second and not twice for each put. **Alone this gained nothing that I could measure:**
2,319, 2,647 µs a row before and 2,336, 2,547, 2,449 after, on a host pinned to three cores of a machine that was itself short of time. The profile is flat: sealing 14%, event loops 17%, files 5%, planning 4%, compiler 22%.

With the heap, the looks and the first row of the notices' table, and others' changes to rolls and commands, the next real day missed 96 bids, none of them due before the last 400 ms.

## On separate machines

Each column is one real day on 21 four-core machines with AVX-512. Others' changes lie between them, and so do the machines: the first two had two or three validators with two cores stolen, and the last had none.
So the table does not give the datagrams' gain alone. The load hosts' tunnels come closest, since they carry little but bids.

| calm | fb01c08a | the heap, the looks and late notices (3bb8cc3c) | and datagrams (ba36d3ee) |
| --- | --- | --- | --- |
| programs' and desks' bids missed | 2,861 | 70 | 0 |
| programs' median in the last second, ms | about 250 | 224 | 132 |
| their 99.9th percentile then, ms | | | 271 |
| the tunnel's cores in the last second: a validator; a load host | 1.08; 0.62 | 0.97; 0.56 | 0.89; 0.48 |
| CPU a bid, µs | 1,982 | 1,905 | 1,605 |

With 7 silent, 3bb8cc3c collapsed behind two starved survivors and missed 15,474, after which the slow cluster's rules above were written. ba36d3ee, which lacks them and had no starved survivor, missed no program's or desk's bid, at a median of 230 to 250 ms.

## Bursts

That day's rush wait was a burst's: 3,000 rows in one instant took 0.9 s, and once 2.2. A fifth of the rows change the one before, so it comes as 600 puts, and each meets a line of the last.
`Trader` then sealed what it had and planned the put again, so it sealed five rows at a time on one core. A put that is surely later now only takes the next revision, and all are sealed together.

`benchmarks/BurstSpeed.java` gives five such bursts after 8,000 single puts. It shared six AMD cores without AVX-512 with its three validators, over the loopback. These are three runs each, in turn.

| ms until the last answer | the first burst | the median of five |
| --- | --- | --- |
| 3bb8cc3c | 1,539, 1,416, 1,518 | 643, 740, 1,014 |
| sealed together | 530, 610, 728 | 528, 781, 506 |
| and sent 512 rows at a time (ba2faf40, reverted) | 757, 656, 605 | 548, 776, 471 |

A load host sees one burst at most, so the first column counts. On separate machines bursts took 480 to 760 ms before this change, and single bids' 99.9th percentile was 180 to 350.
**So bursts are still what stands between the real day and 250 ms.** In a first burst, two thirds of the process's samples are the compiler's, since the put's code meets branches that it has never taken.
Of the rest, planning and sealing have a quarter each. The floor is about 100 ms of sealing and 150 to 226 of network. Next I would have `Trader.warmUp` practise a burst's planning too.

## With lost packets

`LOSS=0.5 JITTER=5 benchmarks/distant-day.sh --validators 5 --scale 0.02 --seconds 30`, a bare day, on the same machine and in the same runs. Other changes lie between the two builds, and the validators had 15 s of their warm-up.

| | TCP (3bb8cc3c) | datagrams |
| --- | --- | --- |
| missed | 0, 0, 0 | 0, 0, 0 |
| single bids' 99.9th percentile, ms | 203, 204, 206 | 206, 219, 219 |
| the worst second's, ms | 330, 312, 329 | **561, 448, 602** |
| packets, thousands | 308, 308, 310 | 238, 242, 241 |
| CPU a bid, µs | 2,959, 2,940, 2,961 | **3,624, 3,329, 3,150** |

So a lost packet costs about 110 ms either way, which is a timer and not a tick. In five of the six runs the worst second was among the day's first four, in which clients connect, as it was for [the standbys](standbys.md#over-real-tcp-on-one-machine).
The two builds differed in more than datagrams, so I ran one build with and without them, and logged the steps of each slow bid. The validators had 35 s of their warm-up and 16 quiet cores, and each run had a new seed.

| ms, three runs each | no loss | loss, and datagrams switched off | loss |
| --- | --- | --- | --- |
| missed | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| single bids' 99.9th percentile | 175, 173, 152 | 203, 221, 208 | 219, 219, 216 |
| that of the median second | 128, 130, 130 | 194, 205, 207 | 209, 209, 216 |
| that of the worst second in ten | 138, 141, 140 | 220, 229, 259 | 292, 285, 314 |
| that of the worst second | 211, 203, 177 | 381, 308, 347 | 342, 568, 410 |
| which was, of the 30, number | 1, 1, 1 | 1, 1, 4 | 2, 1, 2 |

**The worst second is the start's, in all nine runs.** Clients then connect, and a second of such a small day has so few bids that its 99.9th percentile is its slowest one. A full day's start lies 30 s before its rush.
The worst second in ten is about 60 ms worse with datagrams, and these are the steps that I found.

| what is lost | the bid's steps, ms | |
| --- | --- | --- |
| the request | late at 90 to 130, a copy, its receipt at 205 to 220 | as on TCP |
| the receipt | late at 180, copies, and one has the receipt at 210 | as on TCP |
| the receipt, after a notice that told of a longer wait | late at 290 to 310, and the receipt 25 later | TCP sends it again 200 ms after it left, and a datagram has only the policy's timer |
| either, and a ping says so | the validator ranked as failed for 10 s, below one that must be dialled | mended in 38d31690 |

A client that bids 100 times a second loses one a second, so it soon dialled for its next bids. On separate machines validators accepted 27 connections a second from 10 to 3 s before the close, against 3 on a smaller day without loss.
That is all the evidence for the last row, and the mend's gain was not timed.

That day, of 1.5 million bids at 6bd8f80c, missed none and had a rush wait of **444 ms, against a target of 300.** Two validators had 2.5 of their 4 cores stolen. Its median was 123 ms, and most seconds' 99.9th percentile 270 to 350,
which fits the third row. From 9 to 5 s before the close, when the median was lowest, it was 240 to 255. The floor is a receipt's timer and one round trip, about 210.

| not built | why not |
| --- | --- |
| send a late receipt twice | it adds packets just when the cluster is slow |
| ping the holder when a calm receipt would be late | the same, with four packets |
| trust a notice for less | those timers are what stops a crowd's copies |

Two guesses were wrong. Most bids of over 240 ms had lost nothing, and I took that for stalls between the validators. But the days without loss have as many: they were sent in the last second, or were being refused by one validator after another.
And I had blamed the loading of AES-GCM for the first seconds, which are as surely the worst without datagrams. It may still add to them.

## Not reached

The fourfold day and books of 10,000 rows were not worked on. The fourfold day's connections are shared, so datagrams do nothing for it. The last second's median is 132 ms, and 88 when waves end 10 s before the close,
so a rush wait of 150 ms needs shorter ticks, and not fewer packets.

## The format

A framed connection that has proved an account may also send single requests to the same port by UDP, from the same address. That spares TCP's acknowledgments.

| step | what is sent |
| --- | --- |
| offer | A ping's `Authorization` is 48 hex digits: a random token of 8 bytes, and a key of 16. |
| pass | After the offer and the proof, the validator sends a reply with id 0, status 104 and 4 bytes, unasked. The kernel drops a datagram that does not begin with those. |
| datagram | The pass, the token, a count from 1 (8 bytes), and one message under AES-GCM. The nonce is 0 from the client or 1 from the validator (4 bytes), and the count. One whose count is not above the last is dropped. |
| probe | A ping as a datagram, with a body of at least 1,024 bytes, gets an echo with id 0 and a body of 2,800 bytes. |
| request | Its id must be above that of every earlier datagram and ping. Its notices and its answer come as datagrams, unless the body is over 2,800 bytes. A standby's 204 comes on the stream. |
| settle | Nothing is sent twice. A pong on the stream lists the earlier datagrams' ids that are still under way (4 bytes each), and their answers follow on the stream. Any other that has no answer was lost, on its way there or back. |

## A second reading

A model that wrote none of it read the path at 116ae682. It found no leak, no lost data and no wrong answer, and two ways to cost a validator time. Neither of those was tried on a running cluster.

| question | verdict |
| --- | --- |
| keys and nonces | Sound. Each `Link` draws a new key, a reconnection makes a new `Link`, and the nonce has the direction and a 64-bit count. Each end seals on one thread at a time, also while a connection moves between loops. A client that offers one key twice exposes only its own traffic |
| replay | Dropped by the count, and again by the request's id. A datagram that is sent back fails on its direction. The window is one, so a datagram that another has overtaken is lost |
| forgery, and false receipts or refusals | The key travels inside pinned TLS, and replies then pass the stream's own checks. A request that a pong settles fails as "may have arrived", so a loss cannot become a refusal. The stream is in order, so a pong cannot overtake a standby's 204 |
| what an eavesdropper learns | A token and a count for each connection, and each frame's exact length. The addresses and TLS's unpadded records already gave about as much. It is now plainer which packets are bids. With the token and a forged address it can fill that connection's queue of 64 |
| sizes and counts | None depends on a price. An entry has one size, and the choice between datagram and stream looks at lengths, timings and what is awaited |
| reflection | Nothing answers a stranger, and replies go only to the stream's address, or its /64. But they go to any port there, so they can reach a neighbour behind the same NAT |
| amplification | **A probe of 44 bytes gets an echo of 2,843, as often as a known connection asks, and no budget counts it.** With the IP and UDP heads that is 40 to 1, so 25 Mbit/s can ask for 1 Gbit/s. The echoes also share one socket with everyone's receipts, which are dropped when it is full. So "it passes by no budget" above does not hold for probes |
| what a stranger can spend | One read and one look-up in a map for each datagram, and no decryption. **But that happens on a loop that carries bids, outside the strangers' turns, and all senders share one receive buffer.** A flood can so drop honest bids, each of which then waits for its timer, until a ping moves its link to the stream |
| the documents | The manual and the changelog tell of the UDP port, and the systemd unit allows it as it stands. None says that Linux caps the 4 MiB buffer at `net.core.rmem_max` |

The probe has since been padded to the longest request's body, 1,024 bytes, and no shorter one is answered. That is under 3 to 1, and it also proves the path for a full request.

Two later commits were read with it.

- **315f14e0,** in which the dialler says hello first, is sound. An earlier release still gets an answer that names the protocol. A shard that no order has added is told only "it closed the connection during the handshake".
  If the order arrives between the acceptor's two looks at `knowsShard`, it sends no hello, and that one dial fails.
- **5a27cf4f,** which asks again after a move, is sound. A new round starts with no answers, so none counts twice, and a liar that keeps moving can cause five rounds at most. It helps only if some validator tells of the move.

## A stranger's flood

All senders share the port's one buffer, and a loop that carries bids reads it. `DatagramsTest` holds that loop while a stranger sends 30,000 datagrams, and a request that followed them was lost.

| option | why not |
| --- | --- |
| turns, as for strangers' connections | the buffer is full before the process sees who has sent what |
| a thread that only reads and drops | it takes a core from the bids, and several queues of a network card outrun it |
| a connected socket for each client | a second file for each connection, and before Linux 6.13 a search through all of them for each datagram |
| close the port under a flood, and tell the clients | 10,000 frames at once, and what is on its way is lost. Any stranger could so double the packets |
| **the kernel drops what lacks a pass** | chosen |

Only the last was built. A process draws four random bytes, and tells them to each connection that has proved an account, in the packet of that reply. A filter of four instructions drops all else before it takes room.
The same test then loses nothing. The pass also tells the client when to probe, which it used to work out by itself.

An account can still flood, and so can a stranger who is told the pass or reads it on the path. The kernel's own time for each packet remains, as for any port. On another system than Linux there is no filter, and the validator says so.
