# A resend ends the alert about a withdrawal that missed

Found by an independent model tester of marks and stored instructions.

**How it shows.** A folder whose line is down withdraws a step that an unseen book has kept. `bid list` exits with 1 until the desk resends the withdrawal. Then it exits with 0 and says nothing, and the step stands.

**Cause.** `Carrying.finish` copies the withdrawal to a spare line. No book has a row there, so the copy is dated, and stands in for its original.

**Fix.** `Instruction` looks at the line where the bid last was, whichever line the withdrawal has.

**Test.** `UnnamedStepsTest.aResendKeepsTheAlertAboutAWithdrawalThatMissed`.
