# CSV and JSON left out the bids that an old copy lacks

**Found by** a model's reading of the client, and confirmed by an independent model tester.

**How it showed.** `bid list --json` gave an empty list and exit code 0 while a bid stood.

**Cause.** They were named only on standard error.

**Fix.** They are rows, with no amount.

**Test.** `OldCopyTest.exportsHaveTheBidsThatTheCopyLacks`.
