# An account can pass its 200,000 entries (open)

**Found by** the model that wrote the limit.

**How it shows.** An account sends to all validators at once, and one of them is slow to count the others' batches. That one takes its part, a 21st, after the rest have filled the limit.
No bid is lost or miscounted, and the entries come out of the account's room like any others, so memory stays bounded.

**Why counting cannot fix it.** A validator that has counted nothing cannot tell an account that has sent nothing from one that has filled its limit elsewhere. Whatever it takes from the first, it takes from the second.

| remedy | why not |
| --- | --- |
| a fixed part for each validator | With seven down, valid bids would be refused from 133,000 on |
| take little until the count is fresh | The count lags most in the rush, so that is when the busiest traders would miss the close. To pass by under 21, a validator could take 20 of an account's entries for each round of counting |
| count entries before their signatures are checked | A liar could put a rival's key on junk, and shut that account out |
| leave the surplus out at the tally | Those bids have receipts |

The second was built, in two forms. Both passed the test below.

| attempt | how it failed |
| --- | --- |
| 20 entries a round while the count is over 500 ms old | A validator that has counted all that it has heard of takes its count for fresh, and still took 9,523. With counts 3 s late, an account got only 60,060 entries in 1,000 s |
| 20 entries a round, always | In the simulated rush, one trader with 530 bids a second missed 103 and 106 of 1,113. With 7 validators gone it missed 276 and 302. It misses none now |

No check can close the gap between a validator's last look and its batch, since it may stand still there while the others fill the limit. Only the voters could, and they do not know whose entries are well signed.

Each remedy trades a limit that is passed for a valid bid that is lost, which is worse.

**One command did it by itself.** On real processes, `bid send` of 20 rows got 10 in with an allowance of 5, in one run of six. The first validator took five and refused the rest, and the client
offered those to the next within a round trip. It now waits 500 ms first, unless the close is within 5 s (`OutageTest`). Eighteen runs then all stopped at 5. That narrows the race and does not end it.

To count certified batches before they are firm was built too, and reverted ("Try: count another validator's bids as soon as they are certified"). It checks their signatures twice.
It passed the first marked case of `ChangesTest`, and failed the second, where two bids are proposed together. Voters could refuse the second of those,
but that would stop its lane, with everyone else's bids. Any trader could so stop every lane.

**A second reader,** a model, finds that a fix exists. A validator could announce before it looks: it sends the signed entries to a quorum, which notes their slots and answers with all that it has noted for that account.
It takes them only if those fit. Of any that race, the last to announce sees all the others, and no lane stops. That costs a round trip and early checks of signatures, and two bids that race for the last place may both be turned away. It has not been built.

**Test.** `ChangesTest.aBidThatAnotherValidatorHasJustTakenCountsAgainstTheAllowance` and `soDoesOneThatAnotherValidatorIsTakingAtThatMoment` are expected to fail.
