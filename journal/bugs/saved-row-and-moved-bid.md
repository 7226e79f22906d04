# A saved row withdrew the wrong step, or said that it had withdrawn none

An independent model tester of payments found both. In each, a book had moved the bids to other lines.

| how it showed | cause | fix |
| --- | --- | --- |
| A row with line 1, and the amount that now stood on line 2, withdrew line 1 and exited with 0. | A row with a line lost its amount and quantity. | It is refused if those fit another standing bid, and not its line's. An amount that fits none is only out of date. |
| A row with a reference and its old line withdrew the bid, but said "Nothing was withdrawn" and exited with 1. | `Finder` looked only on that line. The bid seemed gone, and the precautionary withdrawal by mark then ended it. | A reference or slot leads from the saved line to where its bid is now, for replacements too. |

A tester of these fixes found that the first refused an old file which named the other line too, and that the second stopped at a revocation. Both now go through.

**Cost.** The amount in a withdrawal row with a line must now be readable.

**Tests.** `MisreadIntentTest.aWithdrawalRowWithOneStepsLineAndAnothersAmountEndsNeither` and `aSavedRowWithdrawsItsBidOnAnotherLineAndSaysSo`.
