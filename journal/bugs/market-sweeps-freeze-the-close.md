# One request of sweeps froze every validator over the close

**Found by** an independent model tester of the market's rules. Another found it under load, as [load-repeated-sweeps-stall-all-bids](load-repeated-sweeps-stall-all-bids.md).

**How it showed.** An account with 100,000 lines on a lot sent 512 sweeps 5 s before the close. No receipt was given from then on, so its rivals' last bids were lost.

**Cause.** Each sweep visited all of the key's lines on the core's thread. The budget of 256 visits for a bid could be saved up, and spent in one tick.

**Fix.** An entry visits at most 32 lines at once. The rest of its walk waits in `PendingWalks`, where keys take turns, and `Walker` takes 1,024 steps and then rests for a millisecond.
All the sweeps that come during a key's walk share one more. The bound is in the book, so it holds for a liar's lane, a restart and a refill.
The budget is gone, and with it the deposits that an account went on holding once it had used that up.

While a key has a walk, its count of changes is unknown, so a refusal for its funds goes out as `busy`. A read that asks for counted deposits waits for the walks that its accounts have at that moment.
The book only advises its own process, so nothing changes between validators or in a result.

**The same mistake elsewhere.** A commit released all of its members at once, which is up to 5,000,000 at the manual's allowance. That is now a walk too.
Two small faults were next to it: a sweep on a new line did not count as a change, and a sweep ended a plain bid that was in doubt.

**Options that lost.** Only the highest sweep of each batch, or only lines that hold something: one sweep of 2,500,000 lines would still stop the thread for about half a second.
Sums by revision in a tree: a line can be ended by its lot's floor or its key's, so a key's sweep would still visit each lot, and every bid would pay for the tree.

**Cost.** A large book frees its deposits later: by arithmetic, up to half a second for 200,000 rows. An account that sweeps without end keeps about a sixth of each core thread busy, in slices of a fraction of a millisecond.

**Test.** `LongWalksTest`, which counts turns and visited lines.
