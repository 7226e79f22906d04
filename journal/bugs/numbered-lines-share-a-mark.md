# Two numbered lines that begin with one amount become one bid

Found by an independent model tester of marks and stored instructions.

**How it shows.** One machine puts 30 on line 2 and raises it to 50. Another puts 30 on line 3 in a short outage. That bid is called withdrawn at every repeat. Two machines that bid on their own lines at the same moment meet the same.

**Cause.** The mark of a bid with no reference leaves out the line that the trader chose, so both get the same one.

**Fix.** Numbered rows get the marks of their words only in a request that names line 1, as a numbered curve does. Of programs that keep to their own lines only one can. The others get random marks.

**Cost.** As in 4.0.0, a lone bid on line 2 stands beside an unnumbered one with its words, if neither machine saw the other's. That is a known issue, marked in `FormerLimitsTest`.

**Test.** `MisreadMarksTest.twoNumberedLinesMayBeginWithOneAmount`.
