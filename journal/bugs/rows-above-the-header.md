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

**`ABB;$500` and `ABB;CHF 500` were still dropped,** as that tester showed: a pattern said what a faulty amount looks like, and no pattern lists every fault. It is gone.
Any digit in the place of the amount or key now makes the line a row, and the error quotes that cell and names its column. That includes a date, since spreadsheets make dates of amounts.
So `Date;2027-03-01` now needs an empty row after it, and the test that read such titles now reads them only when they are set off.

**Two things have no fix.** Between commas, `Credits for March 1, 2027` has the form of the row `ABB Power 1, 2027`, so it stays refused. `ABB;tbd` has the form of the title `Bids;Monday`,
which 2.0.0's guide allows, so it is passed over. It holds no amount. `TypedTextTest.aRowWithNoFigureAboveTheHeaderIsRefused` is expected to fail.

After these changes, 478 generated variants of nine files went through the six kinds of reader. No amount was misread and no row dropped.
