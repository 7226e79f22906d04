# After a short sleep an earlier change displaced a later one

**Found by** an independent model tester of traders' machines.

**How it showed.** A laptop slept for 20 s during `bid replace north 190`. Another machine confirmed 50 meanwhile, and 190 was charged.

**Cause.** The date was counted back by a stopwatch that had stood still, and a gap of under 30 s between the two clocks passed for a correction.

**Fix.** Any gap widens the time in which the command may have begun, and a word in that time stops it. That now goes for every line that a withdrawal of a lot sweeps. See [the argument](../order-of-instructions.md).

**Cost.** A slow clock that is put right during a command can cause the same refusal.

**Test.** `OrderTest.aShortSleepOverridesNothingThatWasSaidMeanwhile`.
