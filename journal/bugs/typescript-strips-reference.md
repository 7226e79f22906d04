# A new price from TypeScript took the reference off its bid

**Found by** a model's review of the copies of the rules for lines.

**How it showed.** The command line placed 100 with a reference, and TypeScript changed that line to 900. A replacement by the reference, given in an outage, then lapsed, and 900 was charged in place of 50.

**Cause.** The manual says that a numbered row with no reference keeps that of its line. `Sealer.bid` sealed it with no mark, which the tally takes for another bid.

**Fix.** The sealer remembers the mark of each line's latest bid, as it does the revision, and a numbered value with no reference keeps it. A book's unnumbered rows do not, since a position names no bid. It costs one string a line.

**Left open.** A sealer that has not read the line cannot know its mark. That needs a rule in the tally, by which no mark means the bid beneath. `WrongBidTest.aProgramThatRepricesALineWithoutAReadKeepsItsReference` is marked for it.

**Test.** "a line keeps its bid's reference through a new price, and not past the bid's end", in `web/test/lines.test.ts`.
