# An `Error` stopped a desk's resends for good

Suspected by an independent model tester of the connectors, from the code.

**How it showed.** Only in a test. After an `OutOfMemoryError` in one resend, the auction stayed marked as busy, so nothing was sent for it again. One in a round would have ended the timer without a word.

**Cause.** `Chores.attempt` caught only `RuntimeException`.

**Fix.** It also catches and prints an `Error`. That costs nothing.

**Test.** `ChoresTest`.
