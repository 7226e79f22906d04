# A date in a workbook was credited as about 46,000 euros

**Found by** an independent model tester of files.

**How it showed.** 12 May 2026 was credited as 46,154.00 if the workbook also had a table's format with the same id, or if the date had a regional built-in format.

**Cause.** The xlsx library lets the formats of tables and conditions replace those of cells, and knows no built-in format from 27 to 36 or from 50 on.

**Fix.** `Formats` reads the codes from the list of cell formats alone, and has the built-in ids itself. The same mistake was in a cell that names no style, which has the workbook's first.

**Test.** `ShownCellsTest.everyBuiltInDateIsADateWhateverATablesFormatIsNumbered`.
