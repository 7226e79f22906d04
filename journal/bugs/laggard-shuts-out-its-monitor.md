# A validator that held up its peers shut out its monitor

**Found by** an independent model tester of [the slow survivor's relief](../slow-survivor.md), before it was released.

**How it showed.** Of four validators one was dead, and one ran for 30% of the time while one address kept dialling it. From another address, 19 of 30 requests for `/health/live` were reset.
A monitor that restarts what it finds dead would have taken the quorum away. The exchange's orders got through by trying again, but it asks each validator only once to hold an urgent one.

**Cause.** It closed every new connection while any handshake waited, before the queue could give each address its turn.

**Fix.** It closes one only if a handshake from the same address waits, or if eight addresses do. A crowd at many addresses therefore still keeps a monitor out.

**Cost.** Up to eight addresses wait for a handshake where one did. The budget for handshakes is the same.

**Test.** `HandshakeStormTest.itStillLetsOtherAddressesInUntilACrowdWaits`.
