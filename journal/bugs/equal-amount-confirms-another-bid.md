# A bid was confirmed by another machine's bid with its amount

**Found by** [the oracle](../oracle.md), in memory.

**How it showed.** With no read, `a` was placed at 20 on a line where another machine had 20 with no reference. It exited with 0, though no bid `a` stood. On a curve that is one step where two were confirmed.

**Cause.** The end check compared amounts and deposits, but not references.

**Fix.** A row with a reference is confirmed only by a word with that reference. Otherwise it is told that it gave way. It costs nothing.

**Test.** `FalseAnswersTest.aBidIsNotConfirmedByAnotherWithItsAmountAndNotItsReference`.
