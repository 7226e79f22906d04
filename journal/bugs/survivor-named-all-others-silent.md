# A validator that outlasted the others' restart named them all as silent

Found by an independent model tester of the clients' routes. It drew their clients, and kept those clients' bids out once its own lane stalled.

**Cause.** Restarted validators count ticks from 0. The survivor never lowered its own number, so all others seemed far behind, and it never did.

**Fix.** A tick's number is always one past what a quorum has reached, also if that is lower than the last. The clients' loop is [mended apart](one-validator-turned-every-bid-away.md).

**Cost.** None. Only speed depends on the numbers.

**Test.** `TickerTest.itFallsInWithPeersThatHaveAllStartedAgain`
