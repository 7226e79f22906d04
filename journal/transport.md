# The transport between validators

## The problem

The core may lose any message, but it must never wait for a peer, and one peer must not be able to fill its memory or
hold its thread. A vote must not queue behind 30 MB of batches, nor behind a storm of clients' handshakes. After a
partition, results are due within 30 s.

## What was built, and why

- **Netty directly, on one thread of its own.** Vert.x serves the API. Its TCP client would have shared the API's event
  loops, and I wanted a frame's room reserved before its bytes are read. I did not build that alternative.
- **Two links to each peer**, one for bulk. TLS gets 64 KiB at a time and four slices in a turn, so a large message
  neither sits encrypted in memory nor keeps the thread from a vote.
- **Either end dials, and each writes on its newest connection.** My first plan was a tie-break: keep the connection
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
