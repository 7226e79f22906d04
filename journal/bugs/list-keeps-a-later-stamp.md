# A list kept a later stamp than the bid has

**Found by** a review of what 6.0.0 gave up for speed.

**How it showed.** A liar answers with the receipt of a later copy of the entry. The folder showed that stamp for good, even beside the result.

**Cause.** A receipt went before the tally's row.

**Fix.** The row goes first. Until the result, a stamp is only a time by which the bid was taken. Asking seven validators for an earlier copy cost 1.4 to 10 s before a bid at the close.

**Cost.** None.

**Tests.** `ShownRankTest`. `BiddingTest` still marks the time before the result.
