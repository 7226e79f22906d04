# Unsigned orders kept out bids and the exchange's own orders

**Found by** an independent model tester of the administrator's tools.

**How it showed.** On a loaded machine, with twelve connections sending unsigned hand-overs, `bid place` and `exchange credit` timed out.

**Cause.** An order was decoded before its signature was checked, on the two threads that also check every pass. Forged orders could also fill the 32 places for checks in the log.

**Fix.** `OrderRoute` checks the signature on the raw bytes, on a thread of its own. Of an unsigned order it decodes a kilobyte at most, and the log never sees one.

**Cost.** A long order that is malformed is now answered `bad_signature`, not 400.

**Test.** `UnsignedOrdersTest`.
