# A change that has lapsed is listed as acknowledged

**Found by** [the oracle](../oracle.md), in memory.

**How it showed.** A program's withdrawal counted, but its receipt was lost. Another machine's change, with no read, lapsed for it. The program's list showed that change as acknowledged.

**Cause.** Only a word with a receipt makes a change lapse in a list, and a bid's state looked only at the words above it.

**Fix.** A conditional change is unconfirmed while a word beneath it may have ended its bid.

**Test.** `FalseAnswersTest.aChangeThatAnUnconfirmedWithdrawalMayHaveEndedIsNotListedAsStanding`.
