# English messages had German numbers

**Found by** an independent model tester of the operator's tools.

**How it showed.** On a German host, a message said that a shard takes 9.000.000 entries.

**Cause.** Most formats used the host's locale.

**Fix.** The command sets its own, once. It cost nothing.

**Test.** `LauncherTest.englishMessagesHaveEnglishNumbersOnAGermanHost`.
