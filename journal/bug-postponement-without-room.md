# `postpone` could cancel an auction and then find no room to list it

**Found by** the model that fixed [bug-listing-takes-any-room.md](bug-listing-takes-any-room.md), by reading, and by an independent model tester.

**How it showed.** The tester postponed two auctions in an outage, on small heaps that were half full. The first stayed cancelled, and its listing was answered `no_room`.
The same followed from a file with one more lot than before.

**Cause.** A listing passed for a postponement only if its namesake was the very last auction to end, and had at least as many lots.

**Fix.** The namesake is looked up by its name. Only a new listing since then, which may have taken its room, ends the exemption. The successor may add a 64th of the limit, which with full heaps is more
than any auction has. On smaller ones `postpone` asks for the heaps first, and refuses before it cancels anything.

To ask how much room there is just then was rejected, since bids can take it between the two orders. The rule that was chosen depends only on what the exchange itself has listed.

**Cost.** A postponement can take that 64th of the room for withdrawals. With small heaps and other auctions open, `postpone` refuses some files that would have fitted.

**Tests.** `SmallHeapTest.soAreTwoThatWereCancelledTogetherAndEachMayAddAFewLots`, `butNotOneWhoseRoomANewListingHasTaken` and `AddedLotsTest`.
