# A cold command whose dials met dead validators stopped before the close

**Found by** `ClientPolicyTest.sevenThatVanishCostColdCommandsNoTimelyBid`, once other changes had moved the simulator's dice.

**How it showed.** A bid that was due 1.3 s before the close dialled a dead validator at 0.5 s before it, and sent nothing more until after the close.

**Cause,** by reading that trace. A dial that is not yet overdue counts as a holder, so the bid got no further last call.

**Fix.** While a client has no open connection, and all its dials may be to dead validators, the gap between tries is at most an eighth of the time that is left.

**Cost.** In a swamped cluster a cold command makes its first eight dials sooner. That was not measured.
