# A workbook's rows vanished if they gave no number

Found by an independent model tester of the clients.

**How it showed.** In a sheet whose header said that it was row 3, the rows below it had no number. `bid preview` saw none, and `bid set` would have set the empty book.

**Cause.** The library numbers such a row by counting rows, so these came out as above the header while they followed it. They were then neither titles nor bids.

**Fix.** A row's number is at least one more than that of the row before. It cost nothing.

**Test.** `SheetTest.aRowWithNoNumberFollowsTheOneBefore`.
