# A validator that had been away fetched before it voted

**Found by** the fault rehearsal `missed_rush`. With exactly 14 up, nobody got a receipt until the one that had returned voted.

**Wrong guess.** The records said that it had to fetch all that it had missed. It needed only each lane's tip, but that came with up to 512 KB of older batches for each lane,
after one or two rounds of repair, and behind the rest of the refill.

On four real processes, one that had missed 500,000 bids helped to give a receipt 0.8 s after its recovery, and had them all 1.2 s later. That was before the fix, and was not measured again.

**Cause.** A voter checked that a batch's count of entries goes on from its parent's, so it needed the parent's header.

**Fix.** Above a certified tip that it lacks, a voter checks only that the batch names that tip. The quorum that certifies the new batch shares an honest validator with the one that
certified the tip. That one holds the tip, also after a restart, and checks the count and the owner's room.

**Cost.** The count now rests on the same bound as the rule against forks: fewer than 2q-n that lie or have lost a disk. Before, one honest voter was enough.

**What is left.** The process must still start and recover before it votes. Results wait until it has every batch, since with exactly 14 up each chunk needs its share.

**`missed_rush` again,** once with each release: six validators and 150,000 bids on four cores. The schedule launches the validator 1 s before the close, and its JVM took 3 s to its first log line.
So the last second had no quorum, and bids that were on their way at the kill were missed: 803, and 258 with 2.0.0. It voted 0.7 s after that line, and had every batch 2.9 s later. Results came 7.1 s after the close, and 7.3 s with 2.0.0.

**Tests.** `LastMomentsTest.aValidatorThatReturnsVotesForANewBatchAtOnce`, and in `VotesTest` `aboveATipThatItLacksABatchMustStillNameThatTip` and `aVoterOfTheTipChecksTheCountAboveItEvenAfterACrash`.
