# A change was called overridden, and won

**Found by** an independent model tester, who checked a record of requests. It showed once.

**How it showed.** A replacement was told that a later instruction had taken its place. That one had no receipt and missed the cut, so the replacement won.

**Cause.** Any higher word that had not failed counted as an override.

**Fix.** The row is unconfirmed unless a word with a receipt overrides it. That holds for a book's rows too.

**Test.** `TellingTest.aChangeIsNotCalledOverriddenByOneThatMayNeverCount`.
