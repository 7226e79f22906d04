# Tests that failed on starved cores

**Found by** a model engineer, looping the tests on a few busy cores. None of these was a wrong answer of the product.

## A newcomer among floods

`FramedConnectionTest.aNewcomerGetsInAheadOfWhatStrangersHaveAlreadySent` lost its connection in the handshake: in two of
three runs on one core beside 14 busy loops. Each request of the flood slept for 1 ms on the thread that shakes hands, which
has niceness 10 and so woke late. Two thousand late wakings took longer than the 10 s that a handshake may take. The test also
counted requests that were served while the client itself was slow.

The flood now spins for 5 µs, and is served only while the newcomer waits for the server (`WatchedSocket`). Its size and the bound
are the same. The count was between 1,795 and 2,268 in 28 runs, three of them beside the 14 loops, against a bound of 3,000. With
Netty's default reads in `ConnectionAcceptor`, the old test and the new both count about 10,000 and fail. Neither fails without the
newcomers' own queue in `StrangerGate`: four floods are too few for that.

## Browser tests with a near close

Seven tests list an auction that closes in 12 to 45 s, and must bid or look at a page before then. On one starved core two of
them met the close: a bid was refused, and a page never said "Sealed". Two more read the auction that the first of those leaves.

`beforeClose` runs such steps. A failure before the close fails the test. If the close comes first, the steps start over with a close
four times as far off, up to 800 s, and the log says so. What is checked after the close is never repeated. The cost: a page that hangs
only now and then looks like a slow machine there, so each such step is also taken by a test whose close is an hour off, with no second try.

## A release's count of entries

`ReleasesTest` expected "10 entries", but the cut also counts spare copies, and the maker's client sends one when an answer is slow.
The test now expects the ten rows by status, and as many entries as the export's files hold.

## Left as it is

`YearsTest` gives each day 3 s of bidding. On a cold cluster with one core, all 100 bids of the first day were refused as closed, and the
run stopped with "expected 100 and found 0". It is a fault test, so its timing stays. The tests that take all cores no longer run beside it.
Holding a missed day again with a later close was built (6bcd3aa7) and taken out, since a slow failover would then have passed.
