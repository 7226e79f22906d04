# Six false refusers could use up the time of a bid that had waited through an outage

**Found by** `ClientPolicyTest.sixThatRefuseFalselyCannotKeepTheBidsOfAnOutage`, which failed on top of e23403d. Three fixes were reverted, and the failure was not diagnosed.

**How it showed.** With those fixes back, the test's own seed passed, since other changes had moved the timing. Of eight seeds, one missed a bid. So it had passed by luck, and the reverted fixes were not to blame.

**Cause.** In an outage a client waits up to seconds between tries. It also waited after a *refusal*, and refusers look best, because honest validators have just answered `no_quorum`.
A client with three liars among its connections spent three waits on them.

**Fix.** A refusal moves on at once. That adds little load, since no validator is asked again after it has refused.

**Test.** The same test, which now also runs the seed that failed. Twelve seeds of twelve passed with the fix.
