# Overtaken bid exits with 70

**Found by** the oracle, in memory.

**How it showed.** `bid place` exits with 70 if it is held up and another machine's withdrawal or empty book overtakes it.

**Cause.** By reading, the command takes the first bid of an outcome that has none.

**Fix.** It says that nothing was placed, and why, and exits with 1.

**Test.** `WrongBidTest.aBidThatAnEmptyBookOvertakesEndsWithAnAnswer`.
