# A book that passed the allowance said only to give it again

**Found by** an independent model tester of getting out.

**How it showed.** Validators took a book's rows, and turned its commit away for the allowance. Every try exited with 3, and none named the reason.

**Cause.** `Committing` dropped an objection that can pass.

**Fix.** The outcome names it. The exit code stays 3, since a validator could still take that commit.

**Cost.** None.

**Test.** `StandbyTest.aBookThatStopsForTheAllowanceSaysSo`.
