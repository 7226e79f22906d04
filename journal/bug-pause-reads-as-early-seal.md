# A validator that was paused until a close says that it sealed early

**Found by** an independent model tester of the core, under load and faults. It is open, and no fix has been tried.

**How it shows.** With equal clocks and links of 100 ms, a validator that is stopped for the last 5.5 s logs that its clock is fast, and is unready for about half a second. No bid or result was wrong.

**Cause,** by reading. `Liveness` compares a heartbeat's time with the moment at which it is read. Those that lay in the sockets through the pause make every peer seem seconds behind.

**A likely fix** disregards the samples that are read just after the process's own pause.

**Test.** `LivenessTest.aPauseOfThisProcessDoesNotMakeItsClockSeemFast`, which is expected to fail.
