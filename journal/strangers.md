# Strangers at the API

## The problem

Release 1.2.0 refused newcomers once it was full, so anyone who finished enough TLS handshakes and stayed idle locked traders out. A
flood of reads of shares filled the one queue that a newcomer's first reads also needed.

## Who gives way

| option | why not, or why |
| --- | --- |
| close idle connections sooner | honest standby connections are idle, and a stranger can drip |
| a cap for each address | many traders share one address |
| a proof before anything else, or a client certificate | older clients and browsers could not get in |
| let everyone in, and close the oldest stranger at the largest address | chosen. A proof or a receipt then keeps a connection |

The proof signs a challenge that is drawn for the connection. A TLS exporter would save a round trip, but a browser cannot reach
one, and no bid waits for the proof. A quarter of the places is always left to strangers. Otherwise accounts could fill the table, and
each newcomer would be closed for the next before it could prove anything. I built only this design.

## What was measured

Each row is one run of 4 validators with no warm-up, 15,000 bids in 25 s and a client for each account. All ran on one 32-core
machine with a load of 30 to 50, so the waits are rough. In the rows whose seconds I looked at, the worst was among the first two.

| fault at each validator | heap | missed | median wait | worst second | results |
| --- | --- | --- | --- | --- | --- |
| none | 2,600 MB | 0 | 101 ms | 713 ms | 0.5 s |
| 4,000 idle and 4,000 dripping strangers for 6,400 places, who dialled 181,000 times in all | 200 MB | 0 | 321 ms | 1,850 ms | 2.3 s |
| 200 connections that read shares, 100 deep | 2,600 MB | 0 | 86 ms | 1,255 ms | 0.3 s |
| the same, with room for at least 10,000 and 4,096 waiting reads | 200 MB | 869 | 2,501 ms | 11,649 ms | 6.3 s |
| the same, with that room in proportion to the heap | 200 MB | 0 | 476 ms | 3,916 ms | 2.0 s |

My wrong guess was that a waiting read is nearly free. It holds about 6 KiB, so the flood's 20,000 nearly filled a small heap. The
last row is still slow, because the flood asks again whenever it is refused and dials again whenever it is closed.

With 400 idle strangers for each validator's 300 places, 1.2.0's `gavel bid place` exited 3 against 1.2.0's validators. Against these
it had its receipt in 1.3 s.

## Off the bids' threads

On 21 separate machines, strangers who held 11,000 connections to each validator and dialled again cost 293 honest bids. Fewer of them, with
readers of shares and forgeries, cost 27,058. Their 1,000 handshakes a second took 80% of a core on the threads that carried bids, and the readers took 1.2 cores.

| change | why |
| --- | --- |
| One thread at niceness 10 accepts connections and does every handshake | a storm then yields to ticks. Since it also accepts, it cannot take sockets faster than it closes those that they displace |
| A [framed](frames.md) connection stays there until it is known, and then moves | nothing that a stranger sends in frames runs on the bids' thread |
| Strangers' reads there wait for turns, and a connection's first 4 KiB have their own queue | without it, four connections that flooded kept a newcomer waiting behind thousands of their requests (`FramedConnectionTest`) |
| Around a close, a stranger's read of shares or rows is followed by a rest 15 times as long | niceness alone left them as much as share work got, and their garbage was collected at full priority. They fell from 126% of a core to 4% |
| A stranger that is refused as busy is not read for 100 ms | closing it made it dial and ask again, and refusing it made it ask again at once |

Each row is one whole day on separate machines, and counts bids due up to 1 s before the close.

| strangers' connections to each validator | commit | missed | median wait | rush wait | results | most memory |
| --- | --- | --- | --- | --- | --- | --- |
| 11,000, which fill it | d998b84 | 293 | 161 ms | 2,499 ms | 9.8 s | 3.3 GB |
| 7,500 that fill it, with readers and forgeries | d32db0a | 27,058 | 401 ms | 17,727 ms | 15.0 s | 3.7 GB |
| 11,000 that fill it, with readers and forgeries | be1f9f2 | 0 | 146 ms | 978 ms | 8.5 s | 3.4 GB |

The margin is thin: the earliest bid to be missed in the last row was due 850 ms before the close. The storm still took half a core for
handshakes, 0.4 for HTTP and about 0.3 in the tunnel, and the load machines, which also played the strangers, were nearly full. A run at 045b82f had a rush wait
of 409 ms, but its load processes ran out of files and never filled a validator, so it does not count. The turns for strangers' frames, and the client's present policy, came after the last row.

With 200 readers and heaps of 200 MB on one busy machine, the median wait went from 242 ms to 143 and 44 in two runs. The worst second was
1.3 s before, and 3.3 and 1.1 s after. In the run whose waits I listed, the long ones came in the flood's first ten seconds, and in the other the collector was then copying its waiting requests.

I did not limit the rate of handshakes. Strangers who are displaced dial again at once, so a newcomer at their address queues behind all of them, and a lower rate
only makes it wait longer.

## What is left open

- Vert.x cannot move a connection between threads, so browsers and older clients share the HTTP threads with strangers who speak HTTP. Only the handshakes have left them.
- A newcomer at the strangers' own address waits behind their handshakes. The first bids of the last run took up to 3 s.
- A stranger with thousands of connections gets as many places in each rotation, so it can slow a newcomer's reads.
- A client that has neither proved an account nor bid can lose an idle connection to strangers at its own address.
- The rehearsal's strangers speak only HTTP, which costs a validator more. Those that speak frames are tested on one server.
