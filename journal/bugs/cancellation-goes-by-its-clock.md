# A cancellation without a quorum was ordered by its machine's clock

**Found by** an independent model tester of [drops](attempt-outlives-refusal.md), whose fix left this case.

**How it showed.** From a fast clock, such a cancellation outlived a `postpone` that had refused its repeat, and voided the bids. From a slow one, it was refused just after such a refusal.

**Cause.** An order signs the log's height, and that took a quorum's word: too high a figure from a liar would let the order outlive its repeat. Without one, only the date was left.

**Fix.** A commit proves a height by itself. The client asks every validator for its latest, also those that still recover, and signs the highest that verifies.
That is never above the log, so every later drop ends the cancellation. It is below an earlier drop only if no honest validator in reach knows of that drop. Those that do then
do not count as holders, so the command never calls such a cancellation certain. If nobody answers, nothing is signed until somebody does.

Two more faults lay beside it. A validator that had voted for a drop still said that it held a cancellation which that drop would end.
And one that had missed a drop kept the ended attempt on its disk in place of the new one.

**The command could not reach validators that had restarted in the outage,** as the next tester showed. They take a cancellation, but it first looked the auction up, which they refuse.
Given an id, it now goes on when too few answer. Given a name, it says to use the id. `LostQuorumTest` covers both.

**An option that lost.** Dating it by the validators' clocks would let liars choose the date.

**Cost.** One more question to each validator, and up to 2 s if one is silent. Clients up to 2.0.0 sign no height in any order, so only dates can place theirs.

**Test.** `ExchangeTest.aCancellationWithoutAQuorumSignsTheHighestBlockThatIsProved` and the case after it, and three in `CancellationsTest`.

## What stays open: an order of 2.0.0 from a fast clock

Such an order outlives a repeat or a drop from a clock that is right, if it arrives after it and is dated after it. That holds too for a cancellation that a validator of 2.0.0 stored, if that validator is away until the drop is logged.

**Why there is no fix.** Take two runs. In one, the order was signed before the drop and was held up. In the other, the same machine signed it after the drop, because the exchange now wants to cancel.
Its date can be the same in both, so its bytes are, and it reaches the log at the same time. The second must cancel: 2.0.0's commands are promised to keep working, and a cancellation must be possible until the close entry. So the first does too.

| option | why not |
| --- | --- |
| refuse a date that is ahead of the validators' clocks | It only makes the order wait until its date. It would also keep a fast machine from cancelling |
| refuse an order without a height once its topic has one with a height | One mistyped `postpone` of 3.0.0 would take `cancel` away from every machine with 2.0.0 |
| a validator forgets what it stored under 2.0.0 when it sees a drop | It hands its copy on as soon as it starts, and to the others that is the second run. So is a liar's copy |

None was built. **Test, expected to fail.** `OvertakenOrdersTest.aCancellationWithOnlyTheDateOfAFastClockDoesNotOutliveItsRefusedRepeat`.
