# A clock that was set back could refuse a large trader's good bids

**Found by** a model's review of the ticks.

**Cause.** A validator forgets what it has admitted for an account after 500 ms, by its wall clock. Set back, that clock forgot nothing until it had caught up,
so the account stayed within one validator's part of its limit.

**Fix.** The wait starts again from the earlier time.

**Test.** `UncountedEntriesTest.aClockThatIsSetBackDoesNotHoldAnAccountToWhatItHasJustSent`.
