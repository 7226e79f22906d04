# Finding out that a connection is dead

## The problem

A router forgot a running desk's connections and told neither end. All four validators were up and took new ones. A price that was lowered 10 s before the close
failed after 15 s, and the trader paid 800.00 for 100.00. An independent model tester found it, with a relay that stopped passing the old flows.

[The policy](client-policy.md) covered a bid alone, by dialling validators that it had no connection to. A read needs several validators, often all those that it is connected to,
and nothing dialled those again until `Link` gave up after 15 s. A router that answers with a reset was no better: every request failed at once, and so did the read.
In TypeScript a bid ended as unknown in that case, since each validator was offered it once.

## The options

A dead connection, an overloaded validator and a full line all look like silence. Hanging up is right for the first and harmful for the others.

| option | why not |
| --- | --- |
| a shorter timeout | In a stall of 2 s every client would drop all its connections, and repeat every request. A slow line would never finish a long reply. Not built |
| pings on idle connections, every second | 40,000 clients with five connections are 9,500 pings a second at each of 21 validators, all day. A loss just before a request still costs the timeout. Not built |
| `TCP_USER_TIMEOUT`, or keep-alives | The kernel's acknowledgments do tell a slow process from a lost flow, but Java's and Node's sockets lack the first, and a proxy acknowledges for a dead flow behind it. Not built |
| **a race with a new connection** | chosen |

Whatever delays the old connection delays a new one more, since that needs two round trips and is served as a stranger. So `SilenceWatch`, and `silence.ts` in TypeScript, go in steps:

| when | the client |
| --- | --- |
| a request has had no byte for 500 ms, or for 1.25 s since the connection last worked | pings |
| the pong is 500 ms late | dials the same validator |
| the new connection has been open for 200 ms, and the old one is still silent | replaces it, and pings its other connections |
| a connection is reset, and has said nothing since a request was made | dials again |

Reads and orders then move to the new connection. A request with entries fails instead, and the policy sends it again, because it must know that a first copy may have arrived.

## What keeps it from doing harm

- **Idle clients** send nothing, and a long poll is not late until its wait is over. So a wait for a result can still sit on a dead connection for 5 s.
- **In an overload** a connection that owes an answer gets under one ping a second. Handshakes go one at a time, 200 ms to 1 s apart, until one finds a death. A late pong doubles that connection's patience.
- **On a slow line** bytes are counted below TLS, and nothing is dialled while honest replies are arriving. Each replacement doubles the patience.
  A ping goes ahead of a body of over 1 KB. One that is behind such a body gets the time that all the client's unanswered bodies need at 256 kbit/s, so a connection that dies in the middle of a large book is found later.
- **A liar** that falls silent and takes new connections gains at most five handshakes before the old limit of 15 s fails the request.

## The figures

| case | before | after |
| --- | --- | --- |
| a book through a desk, 10 s before the close, after the loss (one run) | failed after 15.1 s | confirmed in 1.7 s |
| books of 1 and 300 rows, and two kinds of read, through a desk with 10 validators, twice each on a busy machine | not run | 1.3 to 2.1 s, against 0 to 1.4 s with no loss |
| 14 dead connections, simulated at a 20 ms round trip | not run | all replaced within 1.5 s |
| 14 ports that take 2 s for a pong or a handshake, for a minute, simulated | | none replaced, and at most 4 handshakes |

Slow lines were made with nftables, which dropped what exceeded the rate, between the command line and four validators.

| case | 5.0.0 | with the watch |
| --- | --- | --- |
| reading 2,000 bids at 2 Mbit/s | 9, 9 and 13 s; 4 dials each | 13, 9 and 9 s; 4 dials each |
| sending a book of 2,000 at 1.6 Mbit/s | 10, 9 and 8 s; 4 dials each | 9, 8 and 9 s; 5, 6 and 4 dials |
| the same at 512 kbit/s | unconfirmed after 37 and 50 s; 63 and 104 dials | unconfirmed after 51 s; 102 dials (the first version, one run) |

The last row is an older fault, and is still open. By reading, the policy takes a notice that waits behind its own request for silence, sends copies, and hangs up on the uploads.

## Wrong guesses

- A ping first got the time of its own connection's largest body at 1 Mbit/s. But requests to several validators share the line, and a connection that was dead before the request needs no such time.
- At first a pong counted as an answer for the limit of 15 s, so a validator that answered only pings would have kept a request for ever.
- The proof of an account was repeated like any read. A validator that hung up after each handshake would then have been dialled in a loop, since each new connection proves the account anew.

All were found by reading. Python opens a connection to its desk for each call, over the loopback, so it has none that could die. A browser keeps its own.

The tests are `SilenceWatchTest`, `DeadConnectionsTest` and `dead-connections.test.ts`.
