# In TypeScript, a change of one line ends another

Found by an independent model tester of marks and stored instructions.

**How it shows.** A book moves `base` from line 1 to line 2, and has a row with no reference on line 1. A new price for line 1 then ends line 2: 10 MW are bought of the 80 that were meant.

**Cause.** `Sealer.markOn` gives a line its last mark, even if another row takes that or it has moved to another line.

**Fix.** A line has no mark once that has been seen later on another. A row whose mark another row takes gets a new one.

**Test.** The first two of `kept-marks.test.ts`.
