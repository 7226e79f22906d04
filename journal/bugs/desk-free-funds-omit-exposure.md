# The desk's free funds left out the exposure

Found by an independent model tester of the desk, in a browser.

**How it showed.** With 10,000, deposits of 3,000 and an exposure of 5,400, the page said that 7,000 were free, and `account show` said 1,600.

**Cause.** The overview passed on the validators' balance, which cannot include an exposure. Only the command subtracted it.

**Fix.** Both ask `Means`. If the bids cannot all be read, the overview has no `free`, and the page says that it is not known.

**Cost.** An overview reads the account's new entries in each unsettled auction that has a credit limit.

**Test.** `desk-megawatts.test.ts`, "a curve is typed".
