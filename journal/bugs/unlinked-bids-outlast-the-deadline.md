# Millions of bids without links have their results late (open)

**Found by** the model that followed a tester's lead on eight auctions that close together. 4.0.0 has it too.

**How it shows.** With 4.5 million bids and four cores for each validator, the last result came after 45 s, in [three runs of three](../full-heaps.md#eight-auctions-that-close-together). The bids had no key links.

**Cause.** Admission bounds the heads that still need shares. But each head also takes about 30 µs of a core after the unlock, to find its key, and nothing bounds that. Each further auction of 800,000 took 5 to 6 s.
Auctions open one after another, since each needs the funds that the last one left. The first took 18 to 20 s, probably because a later one's shares were still being made.

**An attempt, reverted** ("Try: refuse bids without links once an owner has more heads than it can open"). Each validator counted the heads in its own lanes, in all auctions that close within 30 s of each other.
Past its part of what a quorum turns into keys in 20 s, a new bid with no link got `no_room`. Books, changes, an account's first 16 bids and an allowance's kept room were exempt. It passed the marked test, once that was given the count, and failed two new ones.

| case | outcome |
| --- | --- |
| other accounts have used the heads, and a trader sends a file of 100 bids | it is turned away. A file's bids have no receipts to link to. So greedy accounts could make every trader miss bids, where today they make the result late |
| an account with an allowance of 2,500,000 goes on | it is taken, so nothing is bounded. Promise 5 keeps room for 4 million such bids on any machine, which is more than these four cores open |

To refuse the second would break that promise. By reading, a link to nothing and a liar's lane would pass the limit too. It did not run on real processes.

**Test, expected to fail.** `SwampedOpeningTest.aValidatorStopsTakingBidsWithoutLinksOnceTheirKeysWouldTakeAMinute`. Admission cannot yet tell a head that has its shares from a linked bid, so a fix must give the test that difference.
