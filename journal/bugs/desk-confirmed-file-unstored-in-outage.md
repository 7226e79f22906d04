# In an outage, a confirmed file was not stored for up to 23 s

**Found by** an independent model tester of the desk, before any release had it.

**How it showed.** With two of four validators paused, the tester confirmed a file of withdrawals, and restarted the desk 5 s later. The bid still stood when the quorum returned.

**Cause.** [An earlier fix](desk-unchanged-row-revives-withdrawn.md) waited for the comparison under way, and then for its own, before it stored anything.

**Fix.** `Changes.findAsPlanned` waits a second in all. It does not wait if every row withdraws a bid that was shown as standing.

**Cost.** If a quorum takes over a second to answer, the file is sent as shown. It can then override a change that another copy made since the preview, and that the desk has yet to hear of.

**Test.** `HeldChangeTest.aPlanIsStoredBeforeAStalledComparisonGivesUp`.
