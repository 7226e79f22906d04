# Another machine places a bid that was changed between two listings (open)

It was written down as a limit of 4.0.0, in [the clean slate](../clean-slate.md).

**Cause.** Validators take no entry for a cancelled listing, so the change stays in its folder. Its command exits with 3 and says so.

**No client can fix it.** Take two worlds, with and without the change, in which its machine is off from before the new listing. Validators hold the same in both, so the other machine reads the same.
Its `bid again` must place the bid in the one and not in the other. To refuse in both would break the promise that a backup or the key alone will do.

**Validators could.** They would have to take, receipt and refill entries for a listing whose lanes have ended, or keep them in the control log, with limits against floods in either case.
And a folder could no longer take a cancelled listing as complete once it has read it. That is a new protocol, and **it was not attempted.**

**A second reader,** a model, agrees that no client can, and found no smaller fix at the validators.

**Test.** `FormerLimitsTest.anotherMachineDoesNotPlaceABidThatWasWithdrawnBetweenListings`, which is marked.
