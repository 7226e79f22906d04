# Two amounts in one cell were read as one

**Found by** an independent model tester of the operator's tools and the exchange's files.

**How it showed.** A cell with 50 above 100 was credited as 50,100.00. A struck-out 120 before 150 was read as 120,150.00, and 120 with a raised footnote mark as 1,201.00.

**Cause.** Every run of blanks and line breaks became one space, which may stand between thousands. And the xlsx library joins a text's pieces whatever their formats.

**Fix.** A cell is no amount if a line break, a tab or several spaces stand between two of its digits, or if a piece of it is struck out, raised or lowered. Names and notes are read as before.

**Cost.** The scan of a workbook now reads its texts. `50 100` with a single space is still 50,100.00, as the manual says.

**Tests.** `TypedTextTest.twoAmountsInACellAreNotJoined` and `ShownCellsTest.anAmountInPiecesIsRefusedWhereverItsTextIsStored`.

**A strike in the cell's own font was missed,** as the next tester showed: a first piece needs no format of its own. Two pieces that meet between digits are now refused whatever their fonts.
So is an amount of which only some digits are bold.
