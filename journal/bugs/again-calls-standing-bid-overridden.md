# `bid again` called a standing bid overridden, for good

Found by an independent model tester of the trader's commands.

**How it showed.** After a postponement, a withdrawal of a lot and a new bid on it, every `bid again` exited with 1. The bid won.

**Cause.** The lot's sweep was sent again on behalf of line 2. What is sent again is kept by its own line, so the sweep took the place of line 1's bid in the verdicts.

**Fix.** A sweep that has its receipt is not sent again for another line. It cost nothing.

**Test.** `FalseAnswersTest.placingAgainDoesNotCallAStandingBidOverridden`.
