# Millions of bids without links have their results late (open)

**Found by** the model that followed a tester's lead on eight auctions that close together. 4.0.0 has it too.

**How it shows.** With 4.5 million bids and four cores for each validator, the last result came after 45 s, in [three runs of three](../full-heaps.md#eight-auctions-that-close-together). The bids had no key links.

**Cause.** Admission bounds the heads that still need shares. But each head also takes about 30 µs of a core after the unlock, to find its key, and nothing bounds that. Each further auction of 800,000 took 5 to 6 s.
Auctions open one after another, since each needs the funds that the last one left. The first took 18 to 20 s, probably because a later one's shares were still being made.

**Not tried.** To count every head until its auction settles would hold four cores to about 3 million bids without links, and refuse the rest, also in auctions that close days apart.
A liar's or a greedy account's heads would then use up what others need. A fix must count by close, and share that room out.

**Test, expected to fail.** `SwampedOpeningTest.aValidatorStopsTakingBidsWithoutLinksOnceTheirKeysWouldTakeAMinute`. Admission cannot yet tell a head that has its shares from a linked bid, so a fix must give the test that difference.
