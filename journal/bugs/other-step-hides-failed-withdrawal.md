# A change of another step ends the warning about a failed withdrawal

Found by an independent model tester of marks and stored instructions.

**How it shows.** A stored withdrawal of one step is ambiguous after an unseen book, and `bid list` says so. Another machine re-prices the other step. The first still stands, and the list no longer warns.

**Cause.** `Instruction.isDecided` takes any later word on the lot that has no reference for the trader's decision.

**Fix.** Only a book, a withdrawal of the lot, or a like instruction from the same folder now ends the warning. Until then the list exits with 1.

**Test.** `MisreadMarksTest.aChangeOfAnotherStepKeepsTheWordOfAFailedWithdrawal`.
