# Later listings kept today's auction from opening

**Found by** an independent model tester of the node, who was asked to break the fix in [small-heap-dies.md](small-heap-dies.md).

**How it showed.** Four validators with 340 MiB held 150,000 bids. After two later listings of 50,000 lots all were `short of memory`, and the
auction stayed `closed` until one of those was cancelled.

**Cause.** Lots count against the heap, and nothing refuses a listing for room. Past its limit a process said in its heartbeats that it did not vote.
The opening goes by the same flag, and waited for a quorum. A little further on, lots also stopped a process from fetching the batches that it lacked.

**Fix.** A process that holds all of a cut says in its heartbeats that it takes part. From an auction's close, if its peers are no quorum without it, only
batches count towards the point at which it stops fetching that auction.

Leaving lots out of the count altogether was considered and dropped. Health would say `ready` with no room for a bid, and a small heap among large ones
would fetch more than it holds when nobody needs it to.

**Cost.** While that auction is in memory, peers count such a process as voting, though its own health says `short of memory`. One that is needed may
fetch past what its heap safely holds beside the lots.

Listings are now [refused for lack of room](listing-takes-any-room.md) too.

**Tests.** `SmallHeapTest.laterListingsThatFillEveryHeapDoNotStopAnOpening` and `lotsDoNotKeepItFromFetchingAnAuctionThatCannotOpenWithoutIt`.
