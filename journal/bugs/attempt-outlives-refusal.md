# An interrupted `list` or `postpone` acted after the command had refused its repeat

**Found by** an independent model tester of [the fix for stale orders](stale-orders.md).

**How it showed.** `postpone --earlier` was cut short, and its repeat said that the close had passed. The first cancellation then arrived and voided the bids.
A listing that was refused likewise was listed, and settled empty.

**Cause.** Only an order that the ledger decides ends the earlier ones on its topic. These refusals came from the command, which ordered nothing.

**Fix.** Before such a refusal the command logs a *drop*, an order that does nothing on a given topic: the listing's name and, for a postponement, the cancellation.
If it cannot, it exits with 3 and says that an earlier attempt may still act.

Two traps came with it. Holders of a cancellation may have told the exchange that it is certain, so they lock no drop ahead of it.
And cancellations are compared by date, so a drop takes the earlier of this machine's clock and the validators'. A fast clock would otherwise shut out the next true cancellation.

**The first fix was incomplete,** as another independent model tester showed twice. It dropped the cancellation only for a close that had passed, but a folder without notes also refuses
what another let through. And on a fast clock the drop was dated before that machine's own attempt. Now every such refusal drops it, and a cancellation signs the log's height whenever a quorum gives one in 2 s.
One that is given without a quorum [signs a height too](cancellation-goes-by-its-clock.md).

**An option that lost.** Having voters refuse a listing whose close has passed would cover one of the three cases, and put clocks into the ledger.

**Cost.** A new instruction in the log, and a block or two for a mistyped close. A cancellation takes one more round trip. Without a quorum that mistake exits with 3, after 30 s.

**Test.** `PostponeTest.aRepeatThatTheCommandItselfRefusesEndsTheAttemptsBeforeIt`, and `soDoesOneThatIsTakenForARepeatInAFolderWithoutNotes`, three cases in `CancellationsTest` and one in `ExchangeTest`.
