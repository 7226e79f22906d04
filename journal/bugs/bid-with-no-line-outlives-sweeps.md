# A program's bid with no line outlived a book, or its lot's withdrawal

It was written down as a limit in the manual of 4.0.0.

**Cause.** The TypeScript sealer made it a plain bid, which has no date, even when it had the validators' clock.

**Fix.** With a clock it now takes a date and a random line, and stays write-only. The oracle's `SealerDoor`, which seals what TypeScript would, does the same.

**Why not in the tally.** Take a plain bid that is sealed before a book and held up, and one that is sealed after it. Both arrive after the book, with bytes that cannot be told apart, and the trader wants only the second to stand.
So no rule is right for both. A bid that is sealed with no clock, or by `Sealer.bids` in Java, is still plain. No manual shows either, but the wire format allows it.
A sweep could end those that were stamped before its date. That was not built, since a client knows only an upper bound of a stamp, and so could not say what stands.

**Tests.** `FormerLimitsTest` and `lines.test.ts`. The two cases with a bid that is truly plain are expected to fail.

A second reader, a model, checked the argument. It holds for a bid that arrives after the sweep. One that had its receipt before could be ended, so this stays a known issue.
