# A workbook's reference 0042 was read as 42

**Found by** an independent model tester of the clients.

**How it showed.** A sheet was sent as CSV, its bid was withdrawn, and the same sheet was sent as xlsx. The bid was placed afresh, and won.

**Cause.** `Row.note` ignores a cell's number format.

**Fix.** A number in any column of text is read as it is shown, by the code that did so for lots, or refused if its format hides something.
A reference that the spreadsheet has made a date was read as 2027-03-01, which the same sheet as CSV may spell otherwise. What it shows depends on the reader's locale, so it is now refused unless its format is `yyyy-mm-dd`.

**Cost.** In an auction that is open at the upgrade, such a bid keeps the reference 42.

**Test.** `ShownReferenceTest`.
