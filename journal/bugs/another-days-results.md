# Without `--auction`, results were another day's

**Found by** a model tester's reading of the client, and then shown on real processes by another.

**How it showed.** The quorum was lost over Tuesday's close. `auction results` and `exchange settlement` printed Monday's figures and exited with 0.
`account winnings` and `auction rows` chose the same way.

**Cause.** They took the last auction that had a close entry, and passed over one that was sealed, postponed or cancelled.

**Fix.** They take the auction whose close came last by the validators' clocks, or the one that took its place, and say why it has no result.
Validators that hear no quorum may have missed a listing, so on their word no ended auction is taken for the latest.
`results --wait` waits for an auction that is being opened before one that is still open.

The first fix counted a cancelled close even if it had been corrected to an earlier one, so once the wrong date had passed, that day hid the days after it.
A model tester who was sent to break the fix found that. A postponed auction now counts from the earlier of its two closes.

**Cost.** One more question to the validators. Once the close of a cancelled auction has passed, an earlier day's results need `--auction`, and so do any without a quorum.

**Tests.** `LatestDueTest`, and the last step of `LostQuorumTest.aLedgerThatNoQuorumConfirmsIsNotPassedOffAsCurrent`.
