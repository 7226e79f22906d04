# An unused key and one stopped validator made `bid again` fail

**Found by** an independent model tester of the command line and the client.

**How it showed.** After `account new-key`, half the tries ended with too few validators, though a quorum was up.

**Cause.** The search stopped at n - q + 1 failures of any kind, too early to count 2q - n refusals.

**Fix.** It goes on until enough have refused, all have answered, or a further second has passed. And a key that fails no longer hides one that
succeeds.

**Test.** `EntrySearchTest.validatorsThatFailFirstDoNotHideThatTheOthersRefuse`.
