# An earlier replacement overrode a later withdrawal

**Found by** an independent model tester of the desk.

**How it showed.** Both waited through a stall of 3 s. The withdrawal was stored first, and the replacement won.

**Cause.** A change got its revision when it was stored, not when it was given.

**Fix.** Each change is stored with the time at which its call or command began. One that finds a later one stored is never sealed.

**Wrong turns.** Taking turns in the order of arrival was rejected: a withdrawal would wait behind a replacement that waits for the balance, and two
processes share no queue.

**Cost.** A repeated change is one more write.

**Test.** `LastInstructionTest.aChangeThatWasHeldUpDoesNotOverrideOneGivenAfterIt`.
