# A workbook's cell was read as something other than what it showed

**Found by** an independent model tester of files.

**How it showed.** The account shown as `0042` was read as `42`, the lot `1.10` as `1.1`, 11,500 NOK as euros and 80% as 0.80. A deposit merged over two rows counted for one.

**Cause.** A format was asked only whether it was a date, and merges were not read.

**Fix.** `CellFormat` gives a name the zeros that it is shown with, and refuses a name or an amount that is shown as anything else: another unit, thousands, per cent, or without
its cents. `UnclearCells` marks what lies under a merge, and a marked cell is refused in a column that is used. Two leads of the same kind were true and are mended with it:
`_x000D_` stayed in a name, and a phonetic guide was joined to a text stored in its cell, which is now refused.

**Options that lost.** Apache POI renders every format, but a rendering is not enough, since separators follow the reader's settings, and it would add megabytes to each command's start.
Filling a merge is a guess: one amount beside two accounts may be meant for each or for both together.

**The first fix refused too much,** as an independent model tester showed with a real spreadsheet: `1.200,-- €`, and units such as `€/MW/15min`. Those are read again.

**Cost.** 1234.56 in a format with no decimals is now refused, where it was read as stored. A reference is still read as stored, so that a file sent before the upgrade names the same bids.

**Test.** `ShownCellsTest`.
