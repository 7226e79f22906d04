# Two bytes of revision could not hold both a time and a count

**Found by** an independent model tester of the command line, as three finds in [the first fix](held-change-overrides-later.md) for changes that arrive late.

**How it showed.** That fix put a logarithmic clock into the revision, with steps of 0.1 s at the close and 15 s a day before.

- Changes from two senders within a few steps were ordered by who had sealed more. A TypeScript withdrawal, 3 s after three changes from the command line, got a receipt and did not count.
- A revision might be a count or a time, and the client guessed. One wrong guess gave up a stored change for an earlier one, and the opposite guess sent an earlier one over a later.
- A bid could be changed only 16,382 times near the close, where 65,535 were promised.

**Fix.** An entry has unused bits: most of its version and kind, and the top ten of its deposit. With the old two bytes they make a revision of 40 bits, which is the milliseconds since 2025.
Counts keep their form and their range, below every date. So the tally's rule is the same, no old cut reads differently, and nothing has to be chosen for each auction.
An entry is still 326 bytes, and the book packs the revision into the word that it had. The scale and the guesses are gone, and the TypeScript sealer dates without being told the close.

A counted change can never override a dated one. Validators now refuse it, after the same wait for a current book as a change of 1.2.0. A sole sender of 2.0.0 must not miss the close for that,
so the wait is left out in the last 10 s and when the waiting room is full.

A replacement with no receipt that is given again used to keep its old revision if its lookup took over a second. It is now sealed anew unless a receipt has come by then.

**What lost.**

| option | why not |
| --- | --- |
| Shorten the named slot by some bytes | every table of slots would need lookups by prefix |
| Take the bytes from the ciphertext's zeros | they are the check that an opening is right |
| 32 bits, counted back from the close | every sealer would need the close, and dates would stop 49 days before it |
| Date a counted change by its stamp | one that arrives late would override a later withdrawal, which is the first bug again |
| Refuse every change that is already outranked | one sender's changes may arrive in any order, and each gets a receipt today |

**What stays.** Two senders that know nothing of each other can be ordered only by their clocks. `Trader` takes the validators' time, and also seals again above what it finds. A bare sealer has the clock that it is given.
A liar can give a receipt for a counted change that is outranked, as it can for [1.2.0's](old-client-pays-lowered-price.md), and so can a validator that lags in the last 10 s.
A dated change that arrived late overrode a later counted one, which has [its own entry](late-dated-change-overrides-counted.md).

**Cost.** A counted change waits up to 0.1 s and a round trip longer for its receipt. 2.0.0 cannot read a dated entry, so its auditor and its copy of a shared folder must be upgraded, as they had to be already.
Dates end in 2059.

**Test.** `ChangeTest`, `HeldChangeTest.evenIfItFollowsThemAtOnce`, `evenIfTheLaterOneIsAReplacement`, `aCountedRevisionIsNotTakenForATime`, `oneThatMayHaveNoneIsSealedAnewIfNoValidatorSays`,
`RefusalsTest.norDoesACountedChangeBesideADatedOne`, and "a change outranks one that another sender has just made" in `web/test/vectors.test.ts`.
`RefusalsTest.evenInTheLastSeconds` and "a change outranks an earlier one though its machine's clock is slow" are expected to fail.
The tester's TypeScript program was rerun without the sealer's `closeNs`, which is gone. The script in which 2.0.0 changes a bid after 3.0.0 has done so now stops at that step, since the change is refused.
