# A book counts a changed price as unchanged

**Found by** a model tester, behind a router that forgot the desk's connections.

**How it showed.** One call changed 6.00 to 7.00, and reported one row unchanged and none changed.

**Cause,** by reading. A book that went without the time was sealed again once it had that. The second plan compared its rows with the first's, and was the one reported.

**Fix.** A book is sealed once. If it went before its read, its rows are compared afterwards with what lies below its date.

**Test.** `TellingTest.aBookThatWentBeforeItsReadIsComparedWithWhatStoodAndNotWithItsFolder`.
