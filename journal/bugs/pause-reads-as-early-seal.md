# A validator that was paused until a close said that it had sealed early

**Found by** an independent model tester of the core, under load and faults.

**How it showed.** With equal clocks and links of 100 ms, a validator that was stopped for the last 5.5 s logged that its clock was fast. It was unready for about half a second, and
turned away questions about receipts. No bid or result was wrong.

**Cause.** `Liveness` compared a heartbeat's time with the moment at which it was read. Those that lay in the sockets through the pause made every peer seem seconds behind.

**Fix.** A delay can only make a peer's clock seem behind, so `PeerClock` believes the highest recent reading. Readings are kept against the monotonic clock, so a step of
the process's own clock still shows at the next heartbeat. They age by the process's own beats, which a pause does not use up.

**Not taken.** Disregarding the readings just after the process's own pause would have left the same fault for heartbeats that wait in a link.

**Cost.** When a peer's clock is set back, that shows after up to 3 s, and not at its next heartbeat.

**Tests.** `LivenessTest.aPauseOfThisProcessDoesNotMakeItsClockSeemFast` and `norDoHeartbeatsThatWaitedInALink`. The tester's script passes on real processes.
