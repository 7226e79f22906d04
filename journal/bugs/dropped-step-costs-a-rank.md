# A book that drops a step can cost another its rank in a tie

**Found by** the fixer of [a leak](sealed-unchanged-prices-show.md), as its cost.

**Cause.** Rank follows a line. Which lines a book keeps must not depend on its prices, so an unchanged step with no reference may have to move.

**A failed attempt.** A book dealt its new steps to lines at random, kept each unchanged step's line, and chose the rest at random. If validators cannot tell the lines apart, the ones that are kept then look random whatever the prices.
The marked test passed, and `aBookUsesTheSameLinesWhicheverStepIsUnchanged` failed. That test compares single runs, but the leak is real wherever lines can be told apart:
a step that was added later, or changed alone, is sure to keep its line if it is unchanged, and may lose it otherwise. It was taken back.

A tally whose ties follow a price across a book's lines would keep both the rank and the secret. Java and TypeScript would have to follow it to show ranks. That was not built.

**Ended by a simpler rule.** Unnamed steps are [numbered in order](../lines-from-the-request.md), and one that moves is a new bid. The book says so, and a reference or a line keeps a step in its place.

**Test.** `TellingTest.aBookSaysWhenAnUnchangedStepRanksAnew`.
