# One desk overspent with two books

**Found by** an independent model tester of the connectors.

**How it showed.** Two threads set books in two auctions under a credit limit. Each fitted the funds and both were committed, so a bid was `unfunded`.

**Cause.** The folder counted a book only once its commit was known.

**Fix.** `Funds` keeps back what an [uncommitted book](bidder-interrupted-book-blocks-next.md) would need. A sender that gives its book up before the commit notes that in the folder, which frees the funds at once.

**Cost.** After a killed `bid set`, nobody can know that its commit will not come. Its funds stay kept back until the next book in that auction. While such a book exists, a request that needs more funds passes over all the account's lines there.

**Test.** `StoppedBooksTest.fundsAreKeptForABookOnlyWhileItsCommitMayCome`.
