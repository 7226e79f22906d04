# A program's own later change left an earlier one unconfirmed

Found by a run of the whole test suite.

**How it showed.** Of 200 threads that changed 20 bids on a healthy cluster, at least one heard `UNCONFIRMED`.

**Cause.** A change counts as overridden only once the later one has a receipt. Another thread's was still on its way when the command judged.

**Fix.** The command waits for its own folder's later words, and judges again.

**Test.** `RunningProgramTest.threadsNeitherOverspendNorLeaveTwoAmountsStanding`, unchanged. It failed 8 of 15 runs before the fix, and none of 15 after it.

**A second cause.** It failed once more, on a busy machine. By reading: the later word's receipt can come just after the first judgement, so that nothing is left to wait for, and that judgement was then returned.
A command now judges again whenever its folder has a later word.
