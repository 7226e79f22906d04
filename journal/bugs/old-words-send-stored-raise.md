# `bid place` said that nothing was placed, and sent a stored raise

Found by an independent model tester of the trader's commands.

**How it showed.** A bid of 100 stood, and a raise to 1,900 was stored in an outage. `bid place` with the 100 then exited with 2, and itself sent the 1,900.

**Cause.** A row that was given before and then changed finishes that change.

**Fix.** A typed bid whose later change has no receipt is refused while planning, and told to use `bid replace`. Sealing the 100 anew was rejected as a guess:
the stored change may be a withdrawal, and the command a script's repeat. A file still finishes the change, and now [exits with 1](passed-over-row-exits-0.md) and names it.

**Cost.** One more command for that trader.

**Test.** `FalseAnswersTest.theStandingBidsOwnWordsDoNotSendAStoredRaise`. A history in `outages.txt` had pinned the sending with exit code 2, and now does that step with a file.
