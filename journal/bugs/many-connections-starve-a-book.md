# One account with many connections keeps a rival's book out

**Found by** an independent model tester of the core under load.

**How it showed.** An account with no money kept 300 requests of 512 sound bids under way at each of four validators, which shared two cores. The bids were refused for their funds, so they used up no room.
A rival with an allowance began a book of 5,000 rows 20 s before the close. With no flood it was set in 8 s, and with the flood on one connection in 15 s.
With the flood on 300 connections, under 900 rows got in and the book was not set. Single bids were not held up.

**Cause.** An account with over 64 entries waiting steps aside in `OldestFirst`, where turns go by connection. So do the equal parts of that queue and of the one at the port.
A book therefore gets one turn in 301, and a full queue refuses its requests, which are larger than an equal part.

**It is open.**

**Test.** `ManyConnectionsTest` counts the book's turns in `OldestFirst`. It does not cover the queue at the port.
