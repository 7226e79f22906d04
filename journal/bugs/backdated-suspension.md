# The exchange could backdate a suspension in an outage

**Found by** an independent model reader of the promises.

**Cause.** Until an auction's first cut, an order was in time by the date that the exchange gave it. In an outage that can be hours.

**Fix.** From 10 s after a close, a validator neither takes nor holds a new suspension, revocation or withdrawal of lots that is dated before it. It answers `busy` until the cut, and the order is then logged as having missed.
No rule of the ledger changed, but a validator on 4.0.0 still takes such an order.

**Cost.** An honest order that reaches nobody until then no longer races the cut. A program that goes on sending it gets it held for later auctions only by signing it anew, as a repeated command does.

**Tests.** `InsidersTest.aSuspensionThatIsMadeUpInAnOutageAfterTheCloseVoidsNothing`, and `HeldBarsTest`.

## With a liar's help it stayed open in 5.0.0

A validator still takes the order from a peer. The first argument was that it must. Suppose that 8 honest validators held an order before the close, so that the exchange was told it will hold, and that 7 of them are now down.
The 14 that are up must publish, and must log it first, on the word of one. They see the same if that one lies and the order is new.
Asking for 7 witnesses would therefore lose orders that were promised, or stop results with 14 up. `HeldBarsTest.aLiarCannotBringInOneThatIsBackdated` is expected to fail.

A second reader, a model, found that this holds only if the witnesses must be up. They could sign instead:

1. A validator that gets the order in time signs that it did. Seven signatures include an honest one.
2. The exchange sends the order again with those seven. Only then does a validator hold it, and say so.
3. From 10 s after the close, a validator prepares a block with such an order only if it has the seven, or is locked on the block.

One holder of 8 could then prove the order's age, and six liars could not. It costs a round trip, and an order that reaches fewer than 7, which is promised nothing today, would always miss.
It changes the protocol, and has not been built.

## Witnesses would not end the late choice

The harm is that the exchange chooses, long after the close, whose bids count. With witnesses it would sign a suspension for each account in time, and show those to its six liars and to one honest validator that is cut off.
It then has seven signatures on each, and gives a liar only those that it later wants. The honest witness has no proof, so it cannot bring in the rest.

That holds for any design. With 8 holders of which 7 may be down, what one holder has must be enough to force the order in. Run the protocol until the first validator has that much, and cut all links there.
If that validator is honest, the order counts, and if it stays down, it does not. So if it lies, it can choose between those two runs at any time until the quorum returns.
Witnesses would make the exchange prepare before the outage is 10 s old, and need a partition that suits it. For that they would cost every order that reaches fewer than 7 validators.

Another reader, a model, agrees that no design stops a late choice among orders that were signed in time, even with 14 holders. But the marked test makes its order up after the close, which witnesses would stop. So that has a fix, which is untried.

## An attempt that failed

If a quorum lacks an order, nobody was promised it. So a build had validators neither take nor vote for such an order from a peer until a cut had waited 3 s for the log, which holders bring about by withholding their votes.
That needs no witnesses and no new message. The marked test passed, and so did `evenIfOnlyOneOfItsHoldersIsThenUp`.

With only a quorum up the liar's order still counted, since one withheld vote then keeps the cut out. That is how an outage ends, so the bug would have stayed where it matters.
It would also have cost 3 s of the result after an honest order, and most orders that fewer than 8 hold. It was taken out. The witnesses have still not been built.

## The fix

[Validators now give such an order up](../late-orders.md) 10 s after the close, whoever holds it. That drops the promise from which the argument above began.
