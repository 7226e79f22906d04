# In TypeScript, a change of one line ends another

Found by an independent model tester of marks and stored instructions. It is not fixed.

**How it shows.** A book moves `base` from line 1 to line 2, and has a row with no reference on line 1. A new price for line 1 then ends line 2: 10 MW are bought of the 80 that were meant.

**Cause.** `Sealer.markOn` gives a line its last mark, even if another row takes that or it has moved to another line.

**Test.** The first two of `kept-marks.test.ts`, expected to fail.
