# A book that fitted the funds was refused

**Found by** an independent model tester of bidding.

**How it showed.** An account whose deposits took all its funds could not lower a curve with `bid set`, or move its deposits to other lots. It paid the old prices.

**Cause.** The client and the validators judged a book line by line, so a row on a new line needed funds beside those of the bid that the book would end.

**Fix.** Both now compare the whole book with all that the account holds in the auction. That is safe because a book counts whole or not at all. [The interrupted book](bidder-interrupted-book-blocks-next.md) has the rule and its cost.

When books [lost their withdrawals](load-empty-book-fails-after-no-room.md), I missed that the check under a credit limit had relied on them. For some commits it overstated a book's exposure. This fix ended that too.

**Tests.** `StoppedBooksTest.aBookThatFitsIsSetHoweverMuchOfTheOneBeforeItArrived`, and `BookTest.aBookNeedsOnlyWhatItHoldsBeyondTheBidsThatItEnds`.
