# Idle connections of HTTP/2 ran a validator out of memory

**Found by** an independent model tester of the core and the API.

**How it showed.** 3,940 connections with no key each sent one frame of 2,730 unknown settings, and a validator with 400 MiB died. Each kept 104 KB. With a full table of HPACK, 32 KB each,
it took 12,518.

**Cause.** Netty keeps settings that it does not know. And the limit of a connection for each 32 KiB was the whole heap, whatever the bids had taken of it. By reading, the tables
of a connection's streams, requests and replies also keep the size that 10,000 at once have given them.

**Fix.** A connection may send 64 settings, and cannot change from HTTP/1.1 to an HTTP/2 that is not watched. `Peak` charges it for its grown tables until it closes.
Connections of HTTP have a third as many places. All the bounds on clients now go by the heap that the auctions leave, and connections are closed as that shrinks, strangers first.

| considered | why not |
| --- | --- |
| no table of HPACK | Netty then demands that the client announce the new size, and a client that never uses the table may not |
| a third as many places for all | A full shard would have room for fewer traders than a standard day connects to it |
| to close strangers when the collector says that the heap is full | A settled auction looks live until it is marked, and a flood is quicker than a collection |

**Cost.** With 2,800 MiB a process has about 29,000 places for HTTP when it is empty, 18,000 at a standard day's close and 4,000 in a full shard. For all connections those are 89,000, 55,000 and 12,000.

**Test.** `IdleStateTest`.
