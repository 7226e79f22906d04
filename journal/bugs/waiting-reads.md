# Any number of reads could wait for the log

**Found by** a model's review of the design. It was not shown on real processes.

**Cause.** `ReadBarrier` kept every read for up to 5 s while its process was behind, and with it the request, even if the sender had hung up.

**Fix.** Past 16,384 waiting reads it answers 503 at once, and the client asks another validator.

**Test.** `ReadBarrierTest.readsPastTheLimitAreTurnedAwayAtOnceAndOnlyWhileTheOthersWait`.
