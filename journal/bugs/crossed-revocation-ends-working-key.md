# An older revocation that came late ended the newer one's key

**Found by** an independent model tester of the operator's tools.

**How it showed.** In an outage one validator holds a revocation to the key K2, and others hold a later one to K3. K3's is logged, and a bid under it has a receipt. The first validator returns, K2's is logged as crossed,
and the account has no key. The repeat of the second command was refused, so the trader needed a further key.

**Cause.** Any two revocations that were signed at one height [crossed](../bars.md#two-revocations-in-one-outage), since dates may be wrong, and the exchange may have been promised that either will hold.

**Fix.** Under the rules of 5.0.0, one that comes after another with a later date is only overtaken. That breaks no promise, whatever the clocks did.
A holder votes for no order on its topic with a later date, and a validator that has voted for one does not claim to hold it. So if the later date is logged first, fewer than n - q + 1 honest validators claimed the other.
Its command has then said that it may miss, and must be given again.

**Wrong guesses.** The first argument was that no rule may use dates. That holds only for admitting the one that comes second. Letting the late repeat admit K3 was rightly refused: with the commands swapped, it would admit a stolen key.

**Cost.** If a clock went back between the two commands, and the second reached too few, it now does nothing until it is repeated. If the second has the older date and is logged first, the first still crosses it, since that one may have been promised.

**A second reader,** a model, checked the argument against `UrgentOrders` and `ControlLog.hold`, and agrees: no order that the exchange was told will hold is lost.
4.0.0's sentence that neither key is admitted is no longer true, and the cost above is the case where that was the safer outcome.

**Tests.** `HeldBarsTest.evenIfItWasLoggedFirstAndTheOtherCameAfterIt`, the case after it, and `OvertakenOrdersTest.unlessTheOneThatComesSecondHasTheOlderDate`.
