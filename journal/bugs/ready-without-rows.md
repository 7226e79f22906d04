# A validator said that it was ready while it lacked a settled auction's rows

**Found by** an independent model tester of the operator's tools, who did not trace it.

**How it showed.** One of four validators was paused across a close. When it went on, it showed the auction as settled and answered `/health/ready` with 200, but had no rows to give.

**Causes.** A settled auction stays in memory for 10 s to finish by itself, and the refill looks at it only after that. Nothing counted it as missing meanwhile.

A worse case lay behind it. If the rows were still on their way to the disk when the auction left memory, the copier took those in memory for stored, and the auction was marked as checked.
After a crash just then they never came back, and the process was ready.

**Fix.** A process is refilling while a settled auction in its memory has no rows. The copier goes by the store alone, and waits for rows that are being written.
On the same four processes, `/health/ready` now gives 503 until the rows are served. The crash was shown only with whole validators in memory.

**Cost.** A validator that is slower than the quorum is not ready from a settlement until it has its rows. It votes meanwhile.

**Keys that did not come back.** The tester also missed some `opening.*` keys after a refill. We compared all keys of one store before and after its disk was replaced, with one settled and one cancelled auction.
Every such key of the settled one came back. Those that did not were the cancelled one's blinded combinations and their testimony. They serve only to open it, which must never happen, and no export or route reads them.
So nothing was changed. The tester's own store was not kept.

**Tests.** `OvertakenBySettlementTest`, whose three cases fail without the fix. `RefilledOpeningTest` compares the keys.
