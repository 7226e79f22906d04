# The calendar listed a file that was cut short

Known from the calendar's design. A copy that stalled for 3 s within `12.50` gave a reserve of 1.

**Fix.** It waits until a CSV file ends with a line break, and says so. **Cost.** A whole file without one is not listed until it has one.

**No fix.** A file that stalls between two rows has the bytes of a whole one with fewer lots. Those are sold on their right terms, and the rest of the file raises an alert when it comes.

**Tests.** `CalendarLimitsTest`.
