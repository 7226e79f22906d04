# A lapsed change keeps its deposit held

Found by an independent model tester of the clients. It is not fixed.

**How it shows.** One machine withdraws a bid. Another lowers it in a short outage, and is told that this does not count. No bid stands, but `account show` has the deposit as held.
A bid on another lot, or a book in another auction, that needs those funds exits with 3 at every try.

**Cause.** At validators, `Book.stage` holds a conditional change's deposit until a later entry overrides it, even if a withdrawal that is certain has made it lapse. The trader's machine counts nothing for it.

**Test.** `GettingOutTest.aChangeThatHasLapsedHoldsNoFunds`, which is expected to fail.
