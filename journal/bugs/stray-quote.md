# A quote that was never closed swallowed the rows after it

**Found by** an independent model tester of files.

**How it showed.** With `"peak` in one row and `"night"` two rows on, `bid send` sent one bid of three and `exchange credit` made one credit of three, with exit code 0.

**Cause.** The parser allows text after a closing quote, for notes such as `"Peak" hours`. So the next quote in the file closed the cell.

**Fix.** A row with a cell of several lines is parsed again strictly. That misses two ditto marks, or a quote and an inch mark, which make valid CSV. So such a row is also refused
if, without its quotes, two of its lines would each be a valid row.

**A wrong first try** refused the row if any *later* line was a valid row. That refused a sound note of two lines whose second had a comma.

**The second try was incomplete.** An independent model tester of the fix showed three files that still lost rows: the quote closed in another column, a row was short, or the quote opened in the header.
Lines of any width now count, and so does the header. A sound note of several lines is refused if it holds a separator and two of its lines read as rows, since no reader can tell it from the slip.

**So was the third.** Another independent model tester credited one account with the next one's 2,000.00: taking the quotes out also split a sound `"Wind, Inc."`, so that line did not read as a row.
Now only the cells of several lines are split. A line also counts as a row if it has the header's width and a figure, so a second mistake in it does not hide the first.
That refused an address of two lines, as a further tester showed, so such a line's first cell must also be one word.

**Test.** `TypedTextTest.aQuoteThatTakesInOtherRowsIsRefused`.

**Reading addresses again let a row be dropped,** as a further tester showed: one whose lot has a space and whose amount is refused, such as `1.200`, between two ditto marks.
Such a line now counts as a row if its figure has a point or a sign, or if the last quote stands at the start of a cell. `TypedTextTest` has both.

**Two ditto marks still gave a row the next one's amount,** if its own was blank or a word, and two in one row hid its deposit, as the next tester showed. Looking for rows inside the cell could not
find these. Now a quoted cell is refused if each of its quotes would be a whole cell by itself. A sound note that begins and ends with the separator is refused with them.

**A word beside one of the two marks hid them again,** as yet another tester showed. Now one mark that stands alone is enough, if a later line of the cell reads as a row, or if text follows the closing quote.
With a word beside both, the bytes are those of a sound note of two lines, and are read so.

**A row that was both short and faulty was still swallowed,** as an independent model tester of the exchange's files showed with `ABB;1.200` under a wider header. A faulty line counted only at the header's width.
Now it also counts if it has a digit in the place of the amount, which is the rule for [rows above the header](rows-above-the-header.md). A sound note is refused with it if a later line has one word, a separator and such a figure.
A line with no figure, or with several words and then a figure such as `24E`, is what notes and addresses hold, and no reader can tell it from one. `TypedTextTest.aRowWithNoFigureBetweenStrayQuotesIsRefused` is expected to fail.
