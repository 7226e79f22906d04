# A withdrawal from the wrong lot counts as one withdrawn

**Found by** a model tester.

**How it showed.** `bid withdraw` of a lot that had never had a bid exited with 0, while the bid that was meant still stood.

**Cause.** Such a withdrawal is sealed, since a bid may be on its way, and its receipt was taken for a success.

**Fix.** It is still sent. Its row has no bid, and an alert says that none was withdrawn, so the command exits with 1.

**Test.** `TellingTest.aWithdrawalFromTheWrongLotCountsNoBid`.
