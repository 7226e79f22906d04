# Copies of a large file's bids took the room of its last ones

**Found by** a model that reran the test of a full shard. Of 3,490,000 bids, 10 and 31 had no answer minutes before the close. A third run, on slower cores, left 28,783.

**Wrong guesses.** An earlier commit had given every bid a receipt, so two later changes were suspected: the room for withdrawals, and voting above a tip that is not held.
Neither was at fault. The first prices no new bid differently, and the lanes went on giving receipts.

**Cause.** The store of the third run had 3,461,217 different entries, 74,975 copies and 14,159 batches, which is 98.6% of the room. The validators were right to say `busy`.
The client had sent a request of 256 bids again whenever its notice or receipt was some tens of ms late, as it does for one bid in the rush. Half of the copies entered two lanes
within 50 ms of each other, so neither validator could know of the other. How many there are depends on the machine's jitter, which is why a commit seemed to matter.

**Fix.** A request of 16 entries or more waits longer before it is copied: a twentieth of the time until 10 s before the close, and at most a second. Failures and refusals move it at once, as before.
The same run then had no copy at all, and every bid had its receipt.

**Cost.** Early in the day, a file's bids that went to a validator that hangs get their receipts up to a second later.

**Test.** `BurstCopiesTest`.
