# An instruction that stopped for its funds could be sent later by itself

**Found by** an independent model tester, by reading.

**How it showed.** A direct instruction that lacks funds reads, to say whether the folder was out of date. If that read failed, it ended as lacking a quorum, which a desk tries again. Sent only then, it would show validators that its amounts pass a bound.

**Cause.** `Command.stopped` let the read's failure take the place of the stop.

**Fix.** Without the read it stops as planned. It cost nothing.

**Test.** `DirectInstructionsTest.oneThatStopsForFundsIsNotLeftToBeTriedAgainIfItsReadFails`.
