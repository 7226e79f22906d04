# A re-price made a change that its preview did not show

Found by an independent model tester of the desk, in a browser.

**How it showed.** A file's unchanged row was shown as no change. A command then lowered that bid, and confirming the preview raised it again.

**Cause.** The page sent every row, and a confirmed change did not say what it was a change from.

**Fix.** `Bids.replaceAsPlanned` sends no repeat. Each other change names the entry that its preview showed, and under the store's lock it is a
mistake if the folder has made another change since. What another copy did meanwhile is still overridden, as by any later instruction.
[A later fix](desk-unchanged-row-revives-withdrawn.md) changed both the repeats and that.

**Found on the way.** Changes had just come to be ordered by when they were given, and the desk dated all of its own from its start. They
lost to any command given since. This test showed it, within minutes and before any release.

**Test.** `meant.test.ts`, "a re-price makes only the changes that its preview showed". On 2.0.0 the lowered price goes back up.
