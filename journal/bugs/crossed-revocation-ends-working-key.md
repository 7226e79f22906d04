# An older revocation that comes late ends the newer one's key (open)

**Found by** an independent model tester of the operator's tools.

**How it shows.** In an outage one validator holds a revocation to the key K2, and others hold a later one to K3. K3's is logged, and a bid under it has a receipt. The first validator returns, K2's is logged as crossed,
and the account has no key. The manual said to repeat the second, which is refused. A further key works at once, and the manual and the refusal now say so.

**Why the repeat is refused.** Swap the two commands: K3 came first, and K2 was given because K3 was stolen. The log has the same two orders with the same heights, and only their dates differ.
An order that reaches few validators is dated by the exchange's clock and one validator's word, so dates prove nothing here. In that history a repeat of K3's command would admit a stolen key, and no repeat may do harm.
Nor can the log hold K3 back, since nothing that is up knows of the other order.

A repeat that comes before the late validator returns overtakes the older order, and K3 then stays.

**Test.** `HeldBarsTest.evenIfItWasLoggedFirstAndTheOtherHasCrossedIt` is expected to fail.

**A second reader,** a model, agrees that the late repeat must be refused, but not that the orders must cross. One machine has a note of its earlier attempt, so its second command could repeat itself once it is logged. That is untried.
By reading, an early repeat can do harm too: in the swapped history it overtakes K2, and the stolen K3 stays.
