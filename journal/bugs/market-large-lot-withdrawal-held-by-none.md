# A withdrawal of over 226 lots was "held by 0"

**Found by** an independent model tester of the market's rules.

**How it showed.** In an outage, withdrawing a border of 288 lots reported no holder, though two validators were up.

**Cause.** The route that holds urgent orders took 1,024 bytes, a limit from before lots could be withdrawn.

**Fix.** Its limit follows from the most lots that an auction can have. It checks the signature before it decodes.

**Cost.** That route's bodies may take 3 MB of the heap, in place of 1.

**Test.** `validatorsThatRestartInTheOutageHoldEveryUrgentOrderHoweverLarge` in `LostQuorumTest`.
