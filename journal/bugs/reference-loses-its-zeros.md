# A workbook's reference 0042 was read as 42

**Found by** an independent model tester of the clients.

**How it showed.** A sheet was sent as CSV, its bid was withdrawn, and the same sheet was sent as xlsx. The bid was placed afresh, and won.

**Cause.** `Row.note` ignores a cell's number format.

**Fix.** None yet.

**Test.** `ShownReferenceTest`, which is expected to fail.
