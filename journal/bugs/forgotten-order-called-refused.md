# An order that moved money was reported as "refused, and nothing changed"

**Found by** an independent model tester of the operator's tools.

**How it showed.** After 4,096 orders, a credit from a clock that was a minute slow was made, and its command said that it was refused.

**Cause.** The ledger forgets the order with the earliest date, which was the new one itself. The validator then looked for its outcome, found none, and said `too_old`.
A client that was still sending an order that had acted and been forgotten got the same answer.

**Fix.** Callers are answered from the block that decided their order, with its proof. The client takes a `too_old` with no proof for an unknown outcome.
Forgetting by height would not do: one order from a fast clock would then shut out all that have only a date, cancellations among them.

**Cost.** An order that really is dated too early now ends with exit code 3, where it was 1.

**Tests.** `OvertakenOrdersTest.anOrderThatIsForgottenInItsOwnBlockStillGetsItsOutcome` and `ExchangeTest.anOrderThatTheLedgerMayHaveForgottenIsNotCalledRefused`.
