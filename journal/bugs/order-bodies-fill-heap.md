# Every order's body stayed in memory for 10 s after its answer

**Found by** an independent model tester of the API.

**How it showed.** Three bodies of rubbish at a time, each refused at once, killed a validator of 400 MiB in seconds, and once one of 2,800 MiB.

**Cause.** A timer that nobody cancelled held the request, which held its buffer.

**Fix.** Timers and queued steps reach a request only through its `Charge`, which drops them when the request is answered or its client has gone. The buffer is let go when the body is whole.

**Test.** `BodiesTest.neitherATimerNorAQueueKeepsTheBodyOfARequestThatIsAnswered`.
