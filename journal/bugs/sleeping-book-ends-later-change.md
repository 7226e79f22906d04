# A book whose machine slept ended a later change

**Found by** [the oracle](../oracle.md), in memory.

**How it showed.** After a revocation, a running program began an empty book and its machine slept. Another machine's change was confirmed meanwhile. The book was then confirmed over it.

**Cause.** The second that a request waits for its read ran out during the sleep. The book asked for the time, got it, and went by its folder with a date from after the sleep.
The revocation only made the read take a round trip longer than the time did.

**Fix.** A request whose machine has slept waits for its read, unless validators do not even give their time. The read then shows the other change, and the request sends nothing.

**Cost.** Such a request, or one during which the clock is set forward, can wait 3 s longer in an outage, and for its whole read on a slow line.

**Test.** `VoidedChangesTest.aBookThatSleptEndsNoLaterChange`. It was not run on real processes.
