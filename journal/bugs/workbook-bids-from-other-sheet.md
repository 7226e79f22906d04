# One wrong heading makes another sheet count

Found by an independent model tester of the clients.

**How it shows.** A workbook's first sheet is headed `Lot` and `Price`, and bids 100. Its second has last week's 1,900 under `Lot` and `Amount`. `bid set` exits with 0, and the account pays 1,900.
If the second sheet has only its headings, the file is read as an empty book.

**Cause.** `Header.find` refuses two tables only if both have every required heading. It looks for a near miss only if there is no table at all.

**Fix.** A workbook is refused if another visible sheet has any of the needed headings. So a sheet of notes by lot must now be hidden.

**Test.** `PassedOverTest.aWrongHeadingDoesNotMakeAnotherSheetCount`.
