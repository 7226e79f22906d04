# After a late read, a withdrawal that missed its bid is confirmed

Found by an independent model tester of marks and stored instructions.

**How it shows.** A bid of 100 has the reference `base`. Another machine sets a book that has the 100 with no reference. `bid withdraw base` in a short outage exits with 0, no list warns, and 100 is charged. With a quick read it exits with 1 and says why.

**Cause.** Only `Changing.isRenamed` has that rule. `Instruction` and `EndCheck` take a withdrawal by mark that met such a bid for done.

**Fix.** `Instruction` calls such a change ambiguous. It is not confirmed, and lists exit with 1.

**Test.** `MisreadMarksTest.aLateReadDoesNotConfirmAWithdrawalThatMissedItsBid`.
