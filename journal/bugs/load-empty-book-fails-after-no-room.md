# After `no_room`, an empty book failed every time

**Found by** an independent model tester of load.

**How it showed.** A file of 100,000 rows met `no_room` near its end. `bid set` with only headings then exited with 3 however often it was given, and all the acknowledged bids stood.

**Cause.** A book had a withdrawal for every bid that it dropped, which dates from before commits swept. Those for bids that no validator had taken were guards, of which an account with no room gets few. So the commit was never sent.

**Fix.** `Booking` leaves dropped bids to the commit's sweep. Only a plain bid, which no sweep ends, still gets a withdrawal. The empty book's two entries have
[room of their own](load-stopped-book-uses-withdrawal-room.md). The commit of any other book may now use the room for changes, as its rows can.

**Cost.** None. Books are smaller.

**Tests.** `WayOutTest` and `StoppedBooksTest`. The history "members without their commit never stand" counts a book's members.
