# A row of text with a cell too many or too few was read with its columns shifted

**Found by** an independent model tester of files.

**How it showed.** `wind,150.00,98000.00` under `account,note,amount,balance` credited 98,000.00. `north,1,200.00` sealed a reserve of 1.00.
A note with a semicolon in it moved the amount. All exited with 0.

**Cause.** Only text split at commas was checked for extra cells, and a short row was always padded at its end.

**Fix.** `Alignment` refuses filled cells past the header at any separator. For any other row of the wrong width it tries the rival reading, in which a column of
free text was left out or split, and refuses the row if that reads too and gives other values. A short row between commas is also refused if two cells look like one amount.

**Options that lost.** Refusing every short row would refuse `south;980`, which people type all the time. Letting *any* optional column be the missing one
refuses `north;10;2000` under `lot;reserve;deposit;lowest`, which is just as ordinary, so only free text is taken to be left out in the middle.

**Cost.** A remark typed after the last column now needs a heading or a separator in the header. `north,100,500` under four headings must end with a comma.
[Rows of the right width](split-amount-fills-row.md) and [lines that end in a separator](closing-separator.md) were mended later.

**Test.** `TypedTextTest.aRowWithTwoReadingsIsRefused` and `anOrdinaryRowIsRead`.
