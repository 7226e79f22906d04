# Several prices from one outage held the largest deposit

**Found by** the model that fixed [lapsed-change-locks-funds.md](lapsed-change-locks-funds.md).

**How it showed.** A trader lowered a bid twice in an outage. Validators held the largest of the three deposits until the bid was changed again, so another bid that fitted could be turned away.

**Cause.** `Conditions` gave a verdict only on a line's sole change.

**Fix.** A folder gives all its changes of one bid the same mark and condition. Such prices lapse together or not at all, so the latest decides once it is sure to be in the cut. It may be a withdrawal.
In an auction of 4.0.0's rules the book does not number marks, so there nothing changes.

**What stays.** The line holds the larger deposit if its changes differ in mark or condition: those of two machines, or a bid that was changed, withdrawn and placed again in one outage. It may also after a bid with no mark.
An exact answer needs the lot's history at every late entry. That can be done as a walk, but one entry could then cost a whole lot's judging again. It has not been tried.

**Cost.** 8 bytes for each line that has had such a change.

**Tests.** `MarksTest.ofSeveralPricesFromOneOutageOnlyTheLastHolds` and `soDoesOneThatFollowsAnotherChange`. `norDoesABidThatWasWithdrawnAndPlacedAgainInOne` is expected to fail. It has not been run on real processes.

**Since 6.0.0** [new listings](../dated-entries.md) take no conditional change. The marked test became `OutdatedEntriesTest.conditionalChangesHoldNoFunds`.
