# The button that leads to a new listing jumped away as it was pressed

Found by a model fixer of the desk, as a test in `again.test.ts` that failed once in nine runs: the new listing never showed.

**Cause.** The notice gains a sentence once the desk has counted the waiting bids. That wrapped the line, and moved the button 800 pixels to the left and onto
the next row, which was measured in Chromium. A click whose press and release fall on either side of that is lost. The failing run left no picture, so this is the likely cause and not a proven one.

**Fix.** The words wrap, and the button stays, within 4 pixels. The test is as it was.
