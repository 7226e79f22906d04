# Changes from senders that have not seen each other's are ordered by their clocks

**Found by** independent model testers of the command line, in [dated changes](revision-too-short-for-a-date.md). It is open, and has no fix.

**How it shows.** A sealer whose clock is 5 s slow makes a change 1 s after another sender's. It gets a receipt, and the earlier change stands.
Two that are made in one millisecond have one revision, and the one that is stamped first stands.

**What was done.** `Trader` and `Client.clock` take the validators' time. `Trader` also compares its folder, and seals again above an earlier or equal revision that it finds.
That leaves a bare sealer with no such clock, and a command that cannot learn the time, as in an outage.

**Why no fix exists.** Let two senders each seal a change without hearing from the other or from a validator, and let both arrive afterwards.
"A was first, and the clocks are right" and "B was first, and its clock is fast" give every process the same bytes at the same moments, so any rule is wrong in one.
Going by arrival is [the bug that dates mended](held-change-overrides-later.md), and refusing to seal without the validators' time would stop a withdrawal from being stored in an outage.

A finer date would not order changes within a millisecond either. The validators' time is known only to within a round trip, and neither change can have its receipt before the other is given.

**Test.** "a change outranks an earlier one though its machine's clock is slow" and the case after it, in `web/test/vectors.test.ts`, are expected to fail.
