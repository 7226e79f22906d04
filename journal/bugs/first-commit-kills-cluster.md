# One commit from an account with no money killed every validator

**Found by** an independent model tester who tried to stop the cluster from one account.

**How it showed.** A key's first entry in an auction was a book's commit that named more members than its allowance. All four validators exited with `ArrayIndexOutOfBoundsException`.
No release has the fault. It came with b047fb92, the fix that weighs commits.

**Cause.** `Book.weigh` assumed that a commit's key had a number and a line. `LineTops.ofKey` said so only in a comment. A key whose only earlier entry was another commit failed in the same way.

**Fix.** `weigh` gives the key its number, as every sound entry does, and `ofKey` works for a key with no line. The other callers of `KeyTotals.find` only look things up, and take an absent key.

**Test.** `CommitsTest.aCommitMayComeBeforeItsKeyHasAnyLine`, both of whose cases threw before.

**The simulator** did not find this, since its allowances were up to 500 and a commit seldom came first. One day in twelve now has allowances of one to three, and sends commits ahead.
With the fix undone, the second such day throws (seed 23). `PlantedBugTest` keeps that case.
