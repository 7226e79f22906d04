# A late entry doubled a reference, or brought back its withdrawn bid

Found by a model's review of the trader, by independent model testers, and by the oracle.

**How it showed.** A book, a file or a further bid was held up. Another machine then replaced or withdrew a bid by its reference, and was confirmed. The late entry put that reference on another line, where it stood and was charged.
A program that re-priced a line without a read also took the reference off its bid, so that a later change lapsed.

**Cause.** The trader names a bid, and the tally knew only lines. No client can end an entry on a line that it has never seen.

**Fix.** [Marks](../marks.md), which also has the cost.

**Tests.** `WrongBidTest`, `MarkRulesTest`, `MarksTest` and `lines.test.ts`.
