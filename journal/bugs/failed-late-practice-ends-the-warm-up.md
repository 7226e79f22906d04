# A late practice that failed left the process cold for good

**Found by** an independent model tester of [the late practice](../late-practice.md), before it was released.

**How it showed.** A validator started 5 minutes before a close, and was paused for 2 minutes in its practice, which timed out. Its warmth became `failed`, so no warm-up would follow the close, and its compiler kept its full priority.

**Cause.** The failure went to the warm-up's own handler, which ends that thread.

**Fix.** The late practice logs its failure, and goes on as if it had given way. It costs nothing.

**Test.** `LatePracticeTest.aPracticeThatFailsEndsNothingElse`.
