# One validator turned all of a trader's bids away until the close

Found by an independent model tester of the clients' routes. After a short outage a client asked only a validator whose disk hung, or a liar, and lost every bid of the last 9 to 50 s on idle cores.

**Cause.** In an outage `Waiter.tryOnce` forgot whom it had tried, and took the best route. `BUSY` ranks above a validator that has said "no quorum" once, or that the liar has named as lagging. Each `busy` renewed the outage.

**Fix.** In an outage a validator that has turned a bid away is not asked again until the others have had their turns. The turns are the client's and not a bid's, since each new bid takes the waiting ones along. A receipt gives a validator its turn back.

**Cost.** No more requests are sent. A client that has asked all its connections now uses a dial's turn, which it used to spend on the busy one.

**Test.** `TurnedAwayTest`, whose every seed failed before.

**What the first fix uncovered.** With only that change, `ClientPolicyTest.sixThatRefuseFalselyCannotKeepTheBidsOfAnOutage` missed one and two bids. Their trails showed two more such loops.
After a second, `Delivery.onLate` forgot who had refused, and asked the same two liars five times. And a bid waited for dials that `DialBudget` would not grant, beside open connections to honest validators.
Refusers now stay tried, and a bid makes do with its open connections while the budget is spent.
