# A total among the rows was listed as a lot, and an account called total was refused

**Found by** an independent model tester of files, as a lead.

**Cause.** A row counted as a total by its name and by being last, and by nothing else.

**Fix.** `Totals` also refuses such a name anywhere if an amount in its row is the sum of those above. A row with no amount, or with no row above it, is no total.

A tester of the fix found that a spreadsheet's subtotals, such as `A Sum`, still passed. Those that add up are refused too.

**What stays.** A last row called Total is refused even if it does not add up, since a stale sum is likelier than such a name. The message says to make it the first row.

**Other leads of the same tester.** `100,-` is now read. The zone `CEST` and a strict workbook's dates are refused with the cause, and stay so: in winter `CEST` would be a
slip of an hour. Windows-1250 has no fix in the reader. Its bytes are also valid Windows-1252, which the manual promises to read, so no file shows which it is.

An independent model tester later had `Ergebnis`, `Totalt` and `Summa` listed as lots. Those and a few other languages' words now count, in a row that adds up.

**Test.** `TypedTextTest.aTotalAmongTheRowsIsRefused`, `anAccountMayBeCalledTotal` and `anOrdinaryRowIsRead`.
