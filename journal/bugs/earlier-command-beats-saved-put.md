# A raise that waited in an outage overrode a later put

**Found by** an independent model tester of direct instructions. The project's own notes had the same for two waiting desks, for puts in the rush, and for over 1,000 puts a second on a line.

**How it showed.** A raise waited 6 s for a quorum. A put from another machine, typed 5 s after it, was saved as overriding it, and the raise was charged.

**Cause.** A command was dated by the end of its slow read. A direct instruction was dated early on purpose, by up to 19 s.

**Fix.** Both are [dated by their start](../one-order.md#dates), and no instruction ends before its date.

**Cost.** One more question after a slow read, except in the last 10 s.

**Tests.** `TimingTest`, `CarriedTimeTest`, `OneOrderTest` and `PairsTest`.
