# The transport between validators

## The problem

The core may lose any message, but it must never wait for a peer, and one peer must not be able to fill its memory or
hold its thread. A vote must not queue behind 30 MB of batches, nor behind a storm of clients' handshakes. After a
partition, results are due within 30 s.

## What was built, and why

- **Netty directly, on threads of its own**, one for votes and one for bulk. Vert.x serves the API. Its TCP client would have shared the API's event
  loops, and I wanted a frame's room reserved before its bytes are read. I did not build that alternative.
- **Two links to each peer**, one for bulk. TLS gets 64 KiB at a time and four slices in a turn, so a large message
  neither sits encrypted in memory nor keeps the thread from a vote.
- **Either end dials, and each writes on its newest connection.** My first plan, never committed, was a tie-break: keep the connection
  that the lower number dialled. That needs a way to tell a restarted peer from a duplicate, and closing the loser drops
  what is in flight, which across shards is often the only message. Keeping both costs a socket, and loses nothing.
- **Inboxes are by validator, not by connection.** All of an organisation's shards have one key, so a liar could
  otherwise claim 64 inboxes. A full inbox (4 MiB, plus the frame that crossed the line) stops reading its sockets. Each
  gets the core thread for half a millisecond at a time.
- **Sends wait for the core's queue to empty, or 0.5 ms.** An idle process adds no delay, and a busy one makes one write
  for each peer in place of one for each message. The 0.5 ms is a guess that I did not tune.

## Finding a dead connection

TCP doubles its retransmission timer during a partition, so a connection that survives one stays silent after it. I cut
one of three validators off, at a bridge between network namespaces, and timed from the repair until another was ready
again. One run each, on a busy machine:

| partition | plain TCP | `TCP_USER_TIMEOUT` of 5 s, then dial again |
| --- | --- | --- |
| 4 s | 3.6 s | 1.7 s |
| 15 s | 12.6 s | 0.8 s |
| 30 s | 25.1 s | 0.9 s |

Plain TCP would have spent most of the 30 s, and more after a longer partition. A rehearsal's `isolate` drops messages
above the sockets, so it would never have shown this. The option exists only on Linux; elsewhere the left column applies.
The transport had it from its first commit (237c072) until 1.2.0.

It was the wrong judge in two ways. Behind a proxy the packets are acknowledged, so a connection that delivers nothing lives for
ever. And a receiver that has only stopped reading looks dead after 5 s, so back-pressure lost messages, uncounted. Each connection is now
judged by what arrives on it, on every system. I built only the last of these options:

| option | why not, or why |
| --- | --- |
| use the core's heartbeats | they travel on one of the two links, and only inside a shard |
| signs of life on each connection | finds the hang, but each false alarm loses what was in flight, so the wait must be long |
| signs of life, with numbered and confirmed frames | a false alarm costs one handshake, so the wait can be 1 s. It adds 16 bytes to a message, and keeps the message until it is confirmed |

A handshake that begins during the partition hangs too, and its own limit is 15 s. So a second attempt is started afresh each
second beside the first. With 2 of 4 validators parted for 2 s, from 6 s before the close, no bid was missed, the worst wait was
3.4 s, and results came 0.9 s after the close. An idle connection now writes 20 bytes a second. I did not measure what that adds to the
[idle figures](#idle).

That second was too long in a rush: after a partition of 2 s, links came back up to a second after it had healed. Attempts now follow each other
after an eighth of the time spent dialling, from 250 ms to 1 s, and each is kept for a second. With 3 of 7 parted, the three links of one validator
came back over 830 ms before, and over 60 ms after, in one run each. The rest of the long waits came from [the clients' backlog](outages.md).

## A storm of handshakes

Handshakes have since moved to [a thread of their own](strangers.md#off-the-bids-threads), and keep these turns there.
Vert.x tells of a connection only after its TLS handshake, and does handshakes on the loops that carry receipts. I opened
2,000 connections at once to a server with one loop, while an earlier client kept asking. Ten storms each, on a busy machine:

| | the earlier client's longest wait | the storm is over after |
| --- | --- | --- |
| handshakes as they come (89c0d49) | 349 to 512 ms | 0.8 to 1.1 s |
| 0.5 ms of them in a turn (`Doorway`, c16745a) | 18 to 72 ms | 0.9 to 1.4 s |

A limit on the rate of accepting would have been simpler. But a client can connect first and say hello later, and a fixed rate
slows the clients of a dead validator even when the loop is idle. Vert.x's transport is the only way to the listening
socket, so `ListeningTransport` wraps it through its public interface.

Unread replies are counted where a reply ends, not at the socket, because HTTP/2 holds them above it. A body that all readers
share counts only as its stream, or a crowd that asks for one listing would look like an attack.

## What did not make a request cheaper

Once the code is [warm](warm-up.md), a bid's request costs 70 to 120 µs of an event loop, about a quarter of it in the kernel.
Waking a thread is dear on a virtual machine, so I tried to wake less. Two validators for each row in one run, 180,000 bids,
seconds of CPU:

| | HTTP | peers | core thread |
| --- | --- | --- | --- |
| as it is, with two loops | 1.55, 1.53 | 1.38, 1.38 | 2.98, 2.95 |
| one loop | 1.49, 1.52 | 1.31, 1.36 | 2.93, 2.95 |
| one loop that sleeps 2 ms after each read | 1.72, 1.69 | 1.44, 1.36 | 2.93, 2.90 |
| sleeps of 1 ms for HTTP and 0.5 ms for peers | 1.67, 1.63 | 1.55, 1.51 | 2.88, 2.89 |

A sleep is a wake-up too, and at these rates it gathers too little. The machine was overloaded, which batches by itself, so an
idle one might differ. None of the three variants was committed.
Taking bids below Vert.x, from Netty's frames, would save about a quarter by the profile. It would be a
second HTTP server with bounds of its own, and I did not build it. The Java client later left HTTP for [frames](frames.md).

The codec did gain (44a6ff4). Joining each record's from method handles took a batch header from 175 to 41-62 ns to encode and from
124-194 to 55-83 ns to decode, and a large certificate by a little over a third each way. It adds 40 to 140 ms to a start.

## Idle

An idle validator of 21 used 2.6% of a core even when warm, and woke 185 times a second, nearly always for a heartbeat. With one
heartbeat a second while no close is near (d169c68) it uses 1.25%, and wakes 55 times. The sender says that it is resting, so the two ends need not
agree on what is near. A peer that dies at such a time is noticed after 3.2 s in place of 0.8.
