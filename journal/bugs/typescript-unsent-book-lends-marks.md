# In TypeScript, a book that never counted makes a change end another line

Found by an independent model tester of marks and stored instructions.

**How it shows.** A book swaps the references of two lines, and is never committed. After a read, a new price for line 1 ends line 2: 10 MW are bought of 20. If the book does count, a withdrawal by the first entry of line 1 ends both lines.

**Cause.** The sealer takes the mark of a line from any entry that it has sealed, seen or been given, whether or not that stands.

**Fix.** A change with no reference carries no mark that the sealer has met on several lines. The tally then goes by the line.

**Test.** `lent-marks.test.ts`.
