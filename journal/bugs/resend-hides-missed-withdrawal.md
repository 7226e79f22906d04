# A resend ends the alert about a withdrawal that missed

Found by an independent model tester of marks and stored instructions.

**How it shows.** A folder whose line is down withdraws a step that an unseen book has kept. `bid list` exits with 1 until the desk resends the withdrawal. Then it exits with 0 and says nothing, and the step stands.

**Cause.** `Carrying.finish` copies the withdrawal to a spare line. No book has a row there, so the copy is dated, and stands in for its original.

**Fix.** The commit "Let a lot name a book's only bid again, and revive nothing from an unread listing" mended it. The test fails before it, and real processes pass after it.

**Test.** `UnnamedStepsTest.aResendKeepsTheAlertAboutAWithdrawalThatMissed`.
