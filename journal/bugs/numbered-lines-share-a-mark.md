# Two numbered lines that begin with one amount become one bid

Found by an independent model tester of marks and stored instructions. It is not fixed.

**How it shows.** One machine puts 30 on line 2 and raises it to 50. Another puts 30 on line 3 in a short outage. That bid is called withdrawn at every repeat. Two machines that bid on their own lines at the same moment meet the same.

**Cause.** The mark of a bid with no reference leaves out the line that the trader chose, so both get the same one.

**Test.** `MisreadMarksTest.twoNumberedLinesMayBeginWithOneAmount`, expected to fail.
