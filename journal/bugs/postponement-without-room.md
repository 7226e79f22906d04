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

**A second fix.** That last `no_room` broke the promise that `postpone` lists again. Once bids have the room, the heap cannot hold both, so it must be kept from them. That seemed to have no end, since the listing may never come.
A second reader, a model, saw that the new close is one. So `postpone`'s cancellation names it, and validators keep the lots' room from bids and other listings until then, until the name is listed, or until a plain `cancel`.
Other auctions have no less room than before the cancellation.

4.0.0 cannot read that order, so an auction with its rules has only the first fix.

One order that both cancels and lists was not built. Held through an outage, it could be logged after its new close, settle with no bids and publish the reserves.

**Tests.** `SmallHeapTest.aPostponementIsListedHoweverManyBidsComeBetweenItsOrders` and the two after it.
