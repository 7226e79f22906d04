# The receipt of a winning bid was judged as a whole book's

**Found by** an independent model tester's checker of a recorded run, on a224e821. A second tester traced it.

**How it showed.** `bid receipt`, given the start of a winning row's slot, exited with 0. `audit receipt` then called that file `MIXED`, with 3 bids counted
and 1 overridden, and exited with 1. The result was right. It needs no fault: set a book of two bids, withdraw one, and ask for the other's receipt by its slot.

**Cause.** A book's bids share its commit's receipt, so the file must also name the bid. Two paths wrote the file, and only one added the name. The other
was the shortcut for a slot whose receipt the folder already had. The first guess, that the commit had been taken for the bid's last word, was wrong.

**Fix.** `Word.evidence()` always names its entry, so no path can leave that out. The rest of the kind:

- The command and the verdict printed the commit's slot, and now print the bid's.
- A line that has had no bid no longer gets the receipt of a book that swept it.
- The audit passed over the name in a file whose receipt was a single entry's, or whose set was no book, and judged something else. Such a file is now `FALSE_RECEIPT`.

**Tests.** `histories/receipts.txt` and `MarketAuditTest`. The histories' check for `{slot}` had been filled in from the very output that it checked, and so passed whatever was printed. It is now filled in first.
