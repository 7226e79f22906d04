# One slow survivor stopped all receipts

- **Found by** a tester of whole days with faults, first on 21 machines and then on one.
- **How it showed.** With a bare quorum, one validator lost most of its cores 1.4 s before the close, and nearly all later bids missed.
- **Cause.** Its ticks had no more claim to its cores than handshakes, reads and new bids. Its peers sent it as many ticks as ever, stopped their own lanes, and refused entries for a wait that was the same everywhere.
- **Fix.** Ticks' threads come first. Peers tell it with their ticks that they wait for it, and it then leaves its clients to them. See [the design and its numbers](../slow-survivor.md).
- **Cost.** A named validator answers `busy` or 503 for up to a second after it has caught up, and ticks are up to 30 ms further apart meanwhile. During an opening, new connections and reads wait longer.
- **Left.** A survivor that cannot even carry its refusals' packets still costs the last bids.
- **Tests.** `HoldupTest`, `ReliefTest` and `SlowSurvivorTest`, one case of which is still expected to fail.

**It is still open at 15%.** The day that first showed it [missed 799 to 2,230 bids](../slow-survivor.md#the-cliff-is-still-there) with all of these changes, and 1,732 on 6.0.0.
