# A validator whose disk hung left bids unanswered

**Found by** the model that was fixing the operator's tools.

**How it showed.** With one of four validators' syncs held by `strace`, none of five bids that were sent to it had an answer in the 10 s that the client waited.
The limit is 2 s for a batch. A client that waits for an answer before it asks another validator can miss the close for this.

**Cause.** Only a tick looked at how long an entry had waited, and the next tick begins when the last one's sync has ended.
[The stall](hung-disk-looks-ready.md) showed in health and heartbeats, but did not shut the lane.

**Fix.** After 2 s without a tick, the slow round refuses the entries that have waited that long, as `busy`. A stalled store refuses new ones at once.
The same five bids were answered in 2.0 s until the stall showed, and in 20 ms after. Once the disk came back, a bid got its receipt there.

**Cost.** One more reading of the clock for each request and each tick. A tick would have refused the same entries.

**Test.** `HungDiskAnswersTest`.
