# When validators died before a close, all their watchers came back at once

**Found by** counting each request of the load hosts by its cause, on the real day with 7 validators killed at -2 s.

**How it showed.** 17,000 watches began anew in the last two seconds. Rolls took a third of a core at each survivor, and cold commands from 2.2 s before the close ended with nothing sent.

**Cause.** A watch that lost its validator asked another within a second, although few or no pushes come around a close. Its first extract shared the calls that cold commands wait for.

**Fix.** A program's watch waits until the close is past, and a page's until the result is out. New watches have calls of their own. [The figures](../pace-of-reads.md).

**Cost.** Such a page shows no change from the last 5 s until the result, and such a program's folder none until 4 to 16 s after the close.

**Tests.** `RollLiarsTest.aProgramThatLosesItsValidatorBeforeACloseAsksNothingUntilAfterIt`, `aPageThatLosesItsValidatorAtACloseMakesOneLongPollAndWatchesAgainOnceThereIsAResult`, and `ExtractsTest.norDoesOneWhoseWatchBeginsAnewJustAfterIt`.
