# A change placed a bid that waited since a postponement

**Found by** an independent model tester of the traders' fixes, with the oracle, before the release.

**How it showed.** Another machine's earlier book landed while a change by reference was on its way. The change stated the lot's curve again, and with it a step of the cancelled listing that nobody had placed again.

**Cause.** The curve that was shown included the bids that wait. Those are looked for only after the book, which had ended them.

**Fix.** The curve has only the present listing's bids. It costs nothing.

**Test.** `BesideAChangeTest`.
