# `bid replace` called a standing bid withdrawn

Found by an independent model tester of the trader's commands.

**How it showed.** A withdrawal was stored in an outage. With the line back, `bid replace` said that the bid "was withdrawn". Nothing sent the withdrawal, and the bid won.

**Cause.** It went by the line's last word, whether or not that had a receipt.

**Fix.** It replaces the bid that may still stand. It cost nothing.

**Test.** `FalseAnswersTest.aBidWhoseWithdrawalNeverLeftCanBeReplaced`.
