# A promised batch that nobody had kept every start unready until the close

**Found by** an independent model tester's soak, and for liars by a model's review of the ticks.

**How it showed.** An owner died after its peers had heard its promise and before they had its batch. Every validator that started afterwards voted, but said `refilling` until the auction ended.

**Cause.** A process owes every batch that its peers remember as promised, since it may have voted for it. Nothing ended that debt but the batch or the cut.

**Fix.** `HeldInquiry` registers the boot with each peer and asks which of those batches it lacks. Once q-1 lack one, no certificate with a forgotten vote can exist, and it is not owed.
The promise stays, so that no rival gets a vote. Promises that found no room, as a third rival or past an owner's 32 lanes, are debts of the same kind.

**Considered and dropped.** A timeout is unsound. An empty answer to a fetch does not show that its sender knew of the boot. Leaving unheld promises out of a memory would not stop a liar.

[Three rivals that honest peers hold](three-rivals.md) were mended later.

**Cost.** A few small messages after a start during bidding.

**Test.** `VotesInFlightTest`.
