# A validator that was behind decided an urgent order's rank

**Found by** two independent model testers, of the exchange and of histories under faults.

**How it showed.** In a stall, an amendment was confirmed and the earlier figure was sold. A timely revocation was refused, and the thief's bid won.

**Cause.** Without a quorum the client signed the height of whoever answered, and the ledger read it as exact. It also called an amendment applied that had won no lot.

**Fix.** [An urgent order's height is only a lower bound](../turns-of-orders.md#rank), and above it the date decides. An amendment that wins no lot is refused, or a repeat if its figures stand.

**Cost.** A new form of order, and trust in dates, which come from the validators' clocks.

**Test.** `StaleHeightsTest`.
