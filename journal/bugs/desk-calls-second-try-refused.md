# The desk called a change refused when its first try counted

**Found by** an independent model tester of the desk.

**How it showed.** A withdrawal arrived and its answer was lost. It was given again, and that try missed the close. The page said "refused. The old bid is unchanged", and the bid was withdrawn.

**Cause.** The library's answer already went by the earlier tries, but the page follows `Remarks`, which took the folder's last entry alone.

**Fix.** `Family.bestTry` serves both. For a replacement, `Remarks.retries` tells the page which slot to follow.

**Test.** `HeldChangeTest.aWithdrawalThatCountsIsNotCalledRefusedBecauseItsRepeatCameTooLate` and `norIsAReplacement`.
