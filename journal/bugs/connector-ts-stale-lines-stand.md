# The TypeScript client said that a cancelled listing was open

**Found by** an independent model tester of the connectors.

**How it showed.** With two of six validators cut off and a third paused, 13 of 30 clients were told that a postponed listing was open or that its bid stood.

**Cause.** The transport dropped the header `gavel-without-quorum`. `lines` also went on with an old stage, or none, if it could not read the auction.

**Fix.** The transport passes the mark on, and `Validator` throws at a marked reply unless its caller has asked for one. `lines` throws if it cannot read the auction. The board asks for such replies, and says that no quorum has confirmed its page.

**Cost.** `client.auction` throws in an outage.

**Test.** "validators that hear no quorum do not say how an auction or its lines stand" in `client.test.ts`.
