# Long numeric references became one

**Found by** an independent model reader of 5.0.0, as a lead.

**How it showed.** A workbook's references 2027030100000001 and 2027030100000002 were both read as 2027030100000000, so a row for one named the other's bid. A spreadsheet that saves CSV does the same from 12 digits, as `2.02703E+11`.

**Cause.** Numbers are rounded to the 15 digits that a spreadsheet keeps, and a reference was any text.

**Fix.** `Row` refuses a number of 16 digits or more in a column of text, and a reference in scientific form. Reading all the stored digits would not do, since the spreadsheet may have dropped them already.

**Cost.** Such cells must be formatted as text.

**Test.** `ShownReferenceTest`.
