# Taking a bid back showed whether it had a waiting bid's amount

**Found by** an independent model tester of secrecy. [A fix](unread-bid-meets-waiting-bid.md) had caused it.

**How it showed.** With no read, `b` was placed where `a` waited. Validators saw a withdrawal follow it unless the two amounts were equal. An equal one won, though it was said not to count.

**Cause.** The exception for a repeat compared amounts and deposits, but not marks.

**Fix.** It holds only for the same bid. That costs nothing.

**Test.** `FalseAnswersTest.norOneWithTheAmountOfAWaitingBidAndAnotherReference`.
