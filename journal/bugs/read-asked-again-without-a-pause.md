# A read asked its validators again without a pause

Found by an independent model tester of the clients' routes, on scripted servers only. If one validator said "busy" at once and the others then said "no quorum", one read sent 689 questions in 4 s.

**Cause.** The fix of [a read that waited on a stopped validator](read-waited-on-stopped-validator.md) asks every validator again. A failure that ended the last open question still widened at once, and the busy one kept the read from giving up.

**Fix.** Only a first question follows a failure at once. Every further one waits for the timer.

**Cost.** A repeated question comes up to 2.4 s later.

**Test.** `RollLiarsTest.oneBusyValidatorInAnOutageDoesNotHaveTheOthersAskedWithoutAPause`
