# One account held up the result by committing one book many times

**Found by** an independent model tester of the market's rules.

**How it showed.** An account with no funds sent a set of one member, and 120,000 sweeping commits of it. There was no result 60 s after the close.

**Cause.** Only a set's earliest commit is tried, and `Sets` looked for it among all of them at every question. Each sweeping commit asked once, so the tally took the square of
their number. A question about a commit's fate walked them all too.

**Fix.** The check of a set notes the commit that it tried. No rule has changed, so every result is the same as before, in any release.

**The same mistake elsewhere.** `Scopes` marked the top of each line as overridden, and then cleared the mark. A `BitSet` that loses its highest bit scans down to the next one, so an honest
book whose lines had no earlier entries also took the square of its size: by arithmetic, 50 billion words for 2,500,000 rows. Each slot now gets its final mark at once.

Commits still count against no allowance. They take room as bids do, which bounds them in a liar's lane too, and a rule at admission would not.

**Cost.** 8 bytes for each set.

**Test.** `FloodCostTest` takes fourteen kinds of flood through the filing, the heads, the standings, the clearing, the pages and the reads of fates. It counts branches, with those inside `BitSet`.
Before the fix an entry among 32,000 commits took 575,580, which was thirty times as many as among 1,000. The large book and the conditional changes failed it too.
