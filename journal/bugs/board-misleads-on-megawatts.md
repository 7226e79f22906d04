# Two misleading texts on the board

Found by an independent model tester of the pages.

**An unchanged bid "did not count".** Every book seals its unchanged rows again, so the result lists the earlier copies as withdrawn, and the board counted them among the exclusions of a bid that won.
A row that the next on its line repeats is now labelled "Sent again" and left out of that count. The test is in `explain.test.ts`.

**The search offered winners, and found none of a divisible lot.** A result names only the winners of whole lots. Finding the others would take every row of every lot, and a confidential auction has none to give.
So the search still does not find them: where an auction has divisible lots, its field now offers only lots. Each lot's page searches its accounts. Only that label changed, and it has no test.
