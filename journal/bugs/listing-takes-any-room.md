# A listing was taken whatever room was left

**Found by** an independent model tester of the node, beside [listing-stops-opening.md](listing-stops-opening.md).

**How it showed.** Two listings of 50,000 lots left validators with 340 MiB no room for a bid or a withdrawal in the auction that was open. More lots ran them out of memory.

**Cause.** Lots counted against the heap, but only after the log had taken them. The ledger knows neither heaps nor entries, so it cannot refuse by them.

**Fix.** Each heartbeat says how many lots its sender has room for. `OrderDesk` keeps a listing out of the log if those with room are no quorum.
The first 64th of the limit is always there for lots and takes no entry's room, so greedy bidders cannot keep out tomorrow's auction.
Past that, a listing must leave as much room as the entries have taken, which is a withdrawal for each.

| considered | why not |
| --- | --- |
| a fixed limit on all lots, in the ledger | It would be too high for a small heap or too low for a large one |
| voters refuse the block | A listing that some had pooled would depose leaders for ever |
| each validator judges by its own room | One large heap among small ones would let it in, and one small heap would refuse it |
| 400,000 lots outside the limit | Beside a shard full of replacements that is about 2,670 of 2,800 MiB, at which a tester saw receipts stop |

A tester saw by reading that `postpone` could then cancel an auction and have its new listing refused. A listing that only takes the place of the one just cancelled is now let through.

**Cost.** The log has not decided such a refusal, and a liar that has the signed order can still log it. So `list` exits with 3 and not with 1. A client of 2.0.0 cannot read
the new reason, and tries until its time is up. Only the first shard's room is asked. A minority with smaller heaps must still hold every listing that a quorum takes.

**Tests.** Five cases on listings in `SmallHeapTest`. The one that was expected to fail put its listing straight into the pool, and now gives it as the exchange does. All five fail with the check taken out.
The rule for postponements has [since changed](postponement-without-room.md).
