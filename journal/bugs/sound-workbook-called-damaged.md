# A sound workbook with many formulas was refused as damaged

**Found by** an independent model tester of files.

**How it showed.** A workbook with over 100,000 comparisons in its formulas was refused with exit code 2. Release 1.2.0 read it.

**Cause.** Since JDK 24 the XML parser stops after 100,000 escapes such as `&gt;` in one document.

**Fix.** `Parts` lifts both limits. DTDs are off, and the unpacked size has its own bound.

**Test.** `ShownCellsTest.aWorkbookWithManyComparisonsIsSound`.
