# Liars could choose "the validators' clock"

**Found by** an independent model tester of the clients.

**How it showed.** With 2 liars of 7, `exchange settlement` gave the day before's charges with exit code 0, and `--close +2h` closed in 20 s.

**Cause.** `Reader.clockNs` was the median of 2q - n answers, of which all but one may lie. Changes had been given a safe clock, and the other users of the time had not.

**Fix.** It now reads `ClusterClock`. Liars can hide that this machine's clock is wrong, and cannot make a right one seem so.

**Test.** `ReaderTest.liarsCannotMakeARightClockSeemWrong`.
