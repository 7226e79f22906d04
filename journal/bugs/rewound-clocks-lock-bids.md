# After both clocks go back, a folder refuses every change

**Found by** an independent model tester of the trader's commands.

**How it showed.** A machine's wall clock and stopwatch both went back by 50 minutes, as when a snapshot is restored. Every change then failed for "a later instruction".

**Cause.** `Timing.orderOf` took a word for later by the machine's own clocks, though it lay in their future.

**Fix.** Such a word is ordered by its date, like another machine's.

**Test.** `OrderTest.clocksThatBothGoBackLockNoBid`.
