# Frames in place of HTTP for the Java client

## The problem

With a connection for each account, every bid is its own read, its own writes and its own wake-up. On 21 separate 4-core machines
the HTTP threads took 22% of a core of each validator over a whole day, which is 390 µs for each bid. The budget for everything but
share work is 500. A load machine's event loops took 81% of a core at the peak.

## The options

| option | why not, or why |
| --- | --- |
| HTTP/2 through Vert.x | what we had (daa1f7b), and what browsers and older clients still use |
| bids from Netty's HTTP/2 frames, below Vert.x | it keeps the header tables, streams and flow control, so it [could save 14%](around-the-tick.md#http). Not built |
| frames for bids, and HTTP for the rest | a trader would need a second connection to read its result, at the moment when everybody does. Not built |
| **frames for every route, chosen by ALPN** | built (045b82f). One port, one connection, and the routes are written once, behind `Incoming` |
| QUIC | it needs state for each connection too, and another port in every firewall. Not built |

A frame names its route by the HTTP path, at 85 bytes for a bid. A number for each route would be a second table to keep in step, to
save a matching that takes 2% of the thread.

## What each costs

Each column is one whole calm day on separate machines, with nothing else changed. The machines' noise is large for waits and small for CPU.

| | HTTP/2 | frames |
| --- | --- | --- |
| a validator's threads for clients, all day, % of a core | 22 | 7 for requests, and 6 for new connections |
| the same for each bid, µs | 390 | 120 and 105 |
| the same in the last second, % of a core | 38 | 17 and 6 |
| all CPU for each bid, µs | 2,343 | 2,174 |
| a load machine's event loops in the last 3 s, % of a core | 81 | 62 |
| median wait, ms | 101 | 93 |
| median wait and 99.9th percentile in the last second, ms | 148 and 823 | 131 and 366 |
| an idle connection, in the heap and outside it, KB | 8.6 and 7.6 | 3.1 and 6.1 |

The last row is from `IdleConnectionsBenchmark`, between 3,000 and 12,000 connections that have each made one request. Outside the heap it is
mostly BoringSSL's state. An idle framed connection has no timer on the validator.

## Where the rest goes

The roofline is about 30 µs for a bid: one read, two writes and AES-GCM, with warm caches and no waking. We are at four times that.
These are 603 samples of the bids' thread on two validators, at midday and at the peak:

| the two writes, in the kernel | sleeping and waking | Netty and the frames | TLS | routes and queues | waking the core | the read | encoding the receipt |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 26% | 19% | 21% | 15% | 8% | 5% | 3% | 3% |

I had planned to encode a batch's certificate once for all its receipts. That could save under 3%, so it was not built.

By `ss -ti`, a bid is five packets: the entry, the notice, the receipt, and TCP's acknowledgment of each of the last two. A ping is three.
A new connection with its proof is about 17, and about 1.2 ms of CPU with cold caches. The standard day is two minutes long, so it counts
connections that a real trader opens over ten minutes against its bids.

The notice is two of the five packets. Leaving it out until the last seconds would save about 30 µs for each bid. But a dead validator would then
cost its clients a receipt's whole timer, and the peak would gain nothing, so it stays.

## Handshakes

The client offers X25519 alone. BoringSSL's default adds ML-KEM, which was 2 KB more in each handshake, and bids are sealed on that curve anyway.
Netty's defaults also compressed the certificate with zlib at every handshake, which was 5 to 11% of the handshakes' thread. Compression is off,
and so is running each step as a task. These were not timed apart.

## One port for both

Vert.x accepts only its own ALPN names. So `ConnectionAcceptor` does TLS itself, and gives Vert.x an HTTP connection as if it were plain text,
through the handler and the loops in Netty's public `ServerBootstrapConfig`. Vert.x tells HTTP/2 from HTTP/1.1 by the first bytes. As a side effect it honours
`Upgrade: h2c` inside TLS. Release 1.2.0's command line, curl with and without ALPN, the TypeScript client and Chromium all worked against it.

The price is that this release's Java client cannot talk to an older validator. It says so, and validators are upgraded first.

One wrong guess: I set the size of reads after the handshake, and it had no effect. Netty keeps the allocator of a channel's first read.

## The format

Numbers are big-endian, and each message is a head and then a body.

| message | head |
| --- | --- |
| request | an id that the client chooses (4 bytes), the body's length (4 bytes, or -1 for a `GET`), the lengths of the path and of the `Authorization` header (2 bytes each), and then those two in UTF-8 |
| reply | the request's id (4 bytes), the body's length (4 bytes), the status (2 bytes), and 1 or 0 for `gavel-without-quorum` (1 byte) |

The path includes the query, and is not escaped. Replies come in any order, always in the binary encoding, and an error's body is
its `detail` in UTF-8. A path that no route of `/v1` has for that method gets 404. Entries get a notice first, which is a reply with
status 102. Its body is the expected wait in ms and a bit for each validator that lags, the lowest for validator 1, in 4 bytes each. It comes again if the receipts are slower than that.
Entries with `standbyFor=N` get one only if validator N stalls, and otherwise 204, which waits for the connection's next reply. A request with an empty path is a ping, and gets 204 at once.

If a process of the shard has moved, a reply with id 0 and status 103 comes unasked ahead of the next one. Its body is that of `/v1/moves`, for this shard. Dial the address of the move with the highest `count`,
and of equal ones the greater encoding, if its validator has signed `H("move", cluster, validator: int, shard: int, count: int, address)`, or in an added shard `H("move-in-added-shard", that, since: int)`. An empty address is the cluster file's.

A validator closes a connection that has more than 10,000 requests under way, or that sends a path and a header of more than 8 KiB together.

A request for a result, lots or wins with `waitMs` gets an empty notice at once. A 204 for a late result may follow a notice with an extract for the nonce of zeros, which shows when the auction had not yet ended.
