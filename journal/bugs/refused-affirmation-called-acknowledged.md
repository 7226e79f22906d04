# A refused request for an unchanged amount was called acknowledged

**Found by** an independent model tester of the trader's clients.

**How it showed.** A program asked for the amount that stood, after a cancellation that it had not heard of. Validators refused, and `replace` returned `ACKNOWLEDGED`. If the close refused it, `bid replace` exited with 0.

**Cause.** An [affirmation](unchanged-instruction-overridden.md) is answered with its bid, which has its own receipt. The refusal was dropped.

**Fix.** Once any entry is refused as cancelled, every bid in that store is shown as in a cancelled auction (`Views`). That also covers the repeated rows of a file whose new rows are refused.
After any other refusal the bid still stands, so the answer has the reason in `changeRefusal`, the command exits with 1, and the desk says that it was refused.

**What lost.** Calling the answer `REFUSED` would say of a standing bid's slot that it never counts. A first draft failed every answer with a `changeRefusal`, also an earlier try that counts when its repeat is too late.

**Cost.** None.

**Test.** `LongLivedBidsTest.noAnswerCallsABidAcknowledgedOnceAnEntryHasMetTheCancellation` and `anUnchangedAmountThatTheCloseRefusedIsNoSuccess`,
and "asking too late for the amount that stands" in `web/test/close.test.ts`.
