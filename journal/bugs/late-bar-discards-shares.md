# A bar just before the close made the result late

**Found by** an independent model tester of the core under load.

**How it showed.** Four validators with one core each took 600,000 bids without links, of which one in 512 was a small account's. The exchange suspended that account 4 s before the close,
and the result came after 44 s. With the order 12 s before the close it took 33 s. Suspending an account with no bids left it at 6 s. No bid was lost.

**Cause.** `Chunks.dropMisfits` has a chunk combined again if it has one head of a barred key. `Source.forgetWork` has dropped the chunk's checks and shares by then, so all of its heads are worked on again.
An account that bids through the day is in nearly every chunk. The bound on waiting work does not help, since the bids have been taken already. A revocation takes the same path.

**Fix.** `KeptWork` keeps a chunk's checks and shares until the cut, so only the combination and its proof are made again. The opener asks the same members first, without which a fifth of the shares were still made anew. No message changes.

| option that lost | why |
| --- | --- |
| the opener takes the barred heads out of the old claim, and its members confirm that | it needs all 14 of them, and a second way of dealing with liars |
| keep the shares in the store | it writes twice a combination's bytes more in the rush, for an order that is rare |

**Cost.** 68 bytes for each head that a validator has worked on, which the heap's budget counts. A process whose heap is nearly full, or that has restarted, lacks them and does the work again.

**A second cause.** A second reader found that the test failed on three seeds of eight. A member that had not yet seen the bar answered the opener with the old combination and forgot the request, so a spare made the shares anew.
`Inbox` now keeps such requests, up to 384 of each peer, and brings them back when the combination is dropped.

**Left.** The tester's day then had its result after 21.6 s, in one run on quiet cores. A run of 422,000 bids on cores that others also used took 36 s. Combining again still takes time for every head of the day,
which a test that is expected to fail shows. Ending that would take opening from the old combinations, and replacing them as evidence afterwards.

**An attempt that failed.** Its first half was built: a bar dropped no combination. The marked test passed. But two cases of `BarredBidsTest` failed, since the stored evidence then had 66 heads where 2 may be, so an auditor could open the barred bids.
The second half was not built. Combining again after the result needs 14 validators for longer than the result does, and until then there is either no export or one that leaks. So it was taken out.

**Test.** `LateBarTest`. The tester's version counted the shares that were sent after the order. They are still sent, so it now counts those that are made.
