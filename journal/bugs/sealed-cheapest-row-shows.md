# Line 1 showed which of a lot's rows was cheapest

**Found by** an independent model tester of secrecy.

**How it showed.** A file had four plants' rows on each of ten lots. One validator named the cheapest plant on all ten, from the entry on line 1.

**Cause.** Two machines must give the same row line 1 however their files are sorted, and `Placing` took the lowest price for that.

**Fix.** It goes by reference, then by deposit, and then by the keyed hash of the row's words. That row is sent first, so its place in the file does not show either. A write-only program takes the first such row in place of the hash, which a copy of the key could test.

**Cost.** A machine with 4.0.0 may choose another row. If it and a newer one send the same unnumbered file, and neither has seen the other's entries, no row is lost but one can stand twice. So an account's machines should be upgraded together.

**Test.** `BlindToAmountsTest.lineOneDoesNotShowTheCheapestRow`.
