# A numbered row doubles a book's step

**Found by** [the oracle](../oracle.md), in memory.

**How it showed.** A book put 80 MW at 40 on line 2. A file with the same row on line 1 was confirmed, and 160 MW stood. A row that changed line 2 to the words of line 1 doubled those too.

**Cause.** The manual asks for `--further` in both. `OtherLines` knew only line 1 as a number that Gavel may choose, and excused a line that had a bid.

**Fix.** The lines of a book's rows count too, and the excuse is gone. So does the old amount of a bid whose change has no receipt.

**Cost.** A program that gives one line the very words of line 1, or of a book's row, needs `--further`, a reference, or both rows in one file.

**Test.** `WrongBidTest.aNumberedRowDoublesNoStepOfABook`, and the one after it.
