# A paused calendar kept the other from publishing

Known from the calendar's design.

**Cause.** One lock covered all output, and a paused process keeps its locks.

**Fix.** Results, settlements and documents need none: each copy fills its own draft, and the first rename wins. Drafts stay until the auction is done, since their writer may be only paused.

**Cost.** Two copies may both do that work. Exports and audits still wait for the lock, or a copy that woke could write an old chain over a newer one.

**Test.** `CalendarLimitsTest.aPausedCopyDoesNotKeepTheOtherFromPublishing`.
