# A liar's long messages took many times their length

**Found by** the model that fixed [unchecked-commands-by-number.md](unchecked-commands-by-number.md), by reading.

**How it showed.** A copy of the rehearsal got a liar that sends a list of 6.7 million items of 5 bytes once a second. Four validators with 256 MiB took a day of 30,000 bids.
The three honest ones stopped hearing each other, 26,832 bids were missed and no result came. With 200 MiB all three ran out of memory.

**Cause.** The links counted a message by its length, and only until the core had been given it.

- Decoded, that message took about 160 MB, on the thread that also reads the votes.
- Each liar could have two of 32 MiB unfinished, and two more in its inboxes.
- Whatever the core put in a worker's queue was no longer counted, and most fetches take a reply from any peer.

**Fix.**

| | |
| --- | --- |
| weighing | `Wire.decodedBytes` passes over a frame and allocates nothing. An inbox counts that, and a frame of over 36 MiB decoded is malformed. The largest listing is under that |
| jobs | A message stays charged to its sender until the jobs that it began have ended. `ProcessHost.work` does that for every queue |
| heavy frames | One of over 2 MiB at a time is decoded, on the bulk thread, and the next waits until it is done with |
| long frames | They go on the bulk link only, and are gathered outside the heap |
| ticks | They are not held, since votes must not wait for a worker. `TickInbox` bounds each peer's instead. The first bound was half of what a process may vote for at once, and failed `VotesTest` |

With the fix the same day missed no bid, and had its result after 2.0 s. So did one whose liar sent messages just under the limit.

| considered | why not |
| --- | --- |
| a limit on the ratio of heap to length | An honest result for lots with short names has a ratio of 7 |
| a limit in each record's constructor | The list is built before that runs, and the next new message would lack one |
| one pool for unfinished frames | A liar that sends slowly would hold it, and to close the largest would let honest ones close each other |

**What six liars can still hold.** 72 MiB in inboxes, 36 for the heavy message and 72 in ticks while the disk is stuck, and 192 MiB outside the heap. A process that is recovering
keeps each peer's answer until it has enough, which is up to 36 MiB from each liar, but has no clients or share work then.

**Cost.** Each frame is passed over twice. Results and listings of over about 4,000 lots are taken from one peer at a time.

**Tests.** `HeavyFramesTest` and `TickInboxTest`.
