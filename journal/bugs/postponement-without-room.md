# `postpone` could cancel an auction and then find no room to list it

**Found by** the model that fixed [listing-takes-any-room.md](listing-takes-any-room.md), by reading, and by an independent model tester.

**How it showed.** The tester postponed two auctions in an outage, on small heaps that were half full. The first stayed cancelled, and its listing was answered `no_room`.
The same followed from a file with one more lot than before.

The opposite showed too. An auction of 50,000 lots was cancelled, today's bids took its room, and it was listed again unchecked. Up to three of four validators with 200 MiB died.

**Cause.** A listing passed for a postponement only if its namesake was the very last auction to end, and had at least as many lots. What bids had taken since was not looked at.

**Fix.** The namesake is looked up by its name. The exemption ends with a new listing, or once bids have taken a sixteenth of the limit. The successor may add a 64th of the limit, which with full heaps is more
than any auction has. On smaller ones `postpone` asks for the heaps first, and refuses before it cancels anything.

What the bids took at the cancellation was first kept in memory only. Another model tester restarted the validators between the two orders, and got `no_room`. It is now stored.

To ask how much room there is just then was rejected, since bids can take it between the two orders. To keep a cancelled auction's room for it would take from the exchange its one way to make room.

**Cost.** A postponement can take that 64th and that sixteenth of the room for withdrawals. If its command is repeated much later, beside a shard that has meanwhile become half full, it can still be answered `no_room`. With small heaps and other auctions open, `postpone` refuses some files that would have fitted.

**Tests.** `SmallHeapTest.soAreTwoThatWereCancelledTogetherAndEachMayAddAFewLots`, the three cases after it, and `AddedLotsTest`.

**What stays open.** That last `no_room` breaks the promise that `postpone` lists again, and any `no_room` falls short of 8 auctions of 50,000 lots. Once bids have the room, the heap cannot hold both, and taking the listing killed validators.
So a fix must keep the room from the bids, from the cancellation until the listing. That time has no bound: in an outage the cancellation must hold by itself, and the listing comes only when the command is given again, which may be never.
Bids and withdrawals in an auction that is open would then be answered `busy` for the sake of one that may not come. A listing can wait and a bid cannot, so the bids get the room.

One order that both cancels and lists was weighed once [rules could change](../editions.md), and not built. With a quorum it gains only the moment between two orders, which the sixteenth covers unless the command dies.
Held through an outage, it could be logged after its new close. The ledger has no clock, so that auction would settle with no bids, publish the reserves and end the traders' waiting bids.

**Test, expected to fail.** `SmallHeapTest.aPostponementIsListedHoweverManyBidsComeBetweenItsOrders`.

**A second reader,** a model, finds that the time can be bounded. The cancellation could name the new close, after which that listing is of no use, and validators could keep the lots' room until then, or until a plain `cancel`.
Other auctions' bids would have no less room than before the cancellation. That needs a new form of the order, and has not been built. So a fix exists, and this stays a known issue.
