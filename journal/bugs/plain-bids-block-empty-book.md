# With no room left, plain bids keep an empty book from being set

**Found by** an independent model tester of the validators' fixes.

**How it showed.** An account placed 300 plain bids, and then dated ones until `no_room`. `bid set` with headings alone exited with 3 each time, and all 26,000 bids stood.
Its message said that an empty book still withdraws every bid. 4.0.0 sets that book.

**Cause.** No sweep ends a plain bid, so a book has a withdrawal for each. Since [an earlier fix](load-stopped-book-uses-withdrawal-room.md) those take room as guards do,
of which an account with no room gets 16 at each validator.

**Fix.** A member that withdraws a bid on a line with no number has the room for withdrawals again. Today's books have such members only for plain bids.

**Cost.** A stopped book of such an account can use that room up, as on 4.0.0.

**Test.** `PlainBidsWayOutTest`.
