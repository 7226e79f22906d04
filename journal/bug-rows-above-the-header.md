# Rows above a file's header were dropped without a word

**Found by** an independent model tester of the operator's tools and the exchange's files.

**How it showed.** A file of credits was sorted together with its header. `credit` took only the rows below the header, exited with 0 and used up the reference. From such a file `bid withdraw` left out a bid, which won.

**Cause.** Whatever stood above the header was passed over as a title.

**Fix.** A line that reads as a whole row is refused if no empty row stands between it and the header. In a file of withdrawals any title reads as a row, so there it must also name a lot of the auction.

**An option that lost.** A note that names the lines passed over would leave the exit code at 0.

**Cost.** A title such as `Year;2027` now needs an empty row after it. `bid withdraw --file` reads its file after it has found the auction. A program that reads with `BidName.FILE` knows no lots, and must use `BidName.file` to get the check.

**Tests.** `TypedTextTest.rowsThatASortHasPutAboveTheHeaderAreRefused` and the case after it, `ShownCellsTest.aRowAboveTheHeaderIsRefused` and `ChangesFromFileTest.aFileWithAMistakeChangesNothing`.

**A row with a fault of its own was still dropped,** as the next tester showed with `ABB;50.000`, since it did not read. Now the required columns are enough, and so is a figure, an error or an uncalculated
formula in the place of the amount. A line with a date, a word or nothing there is what titles look like, and is passed over. `TypedTextTest.soAreThoseWithAFaultOfTheirOwn` covers it.

After these changes, 478 generated variants of nine files went through the six kinds of reader. No amount was misread and no row dropped.
