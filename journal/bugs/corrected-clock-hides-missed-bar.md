# Correcting the clock made a bar that missed a close exit with 0

**Found by** an independent model tester of the operators' fixes, and by a model reader.

**How it showed.** With a clock 5 minutes fast and no validator up, `suspend` exited with 3 and said to check the clock. After the correction and the close, its repeat exited with 0, though the account had won.

**Cause.** The first attempt's age went by the wall clock alone.

**Fix.** The note also has the machine's stopwatch, and the greater age counts. If the machine also slept or restarted, the age can still be too low, and the close is then only named.

**Test.** `FirstAttemptTest.neitherACorrectedClockNorARestartMakesItYounger`.
