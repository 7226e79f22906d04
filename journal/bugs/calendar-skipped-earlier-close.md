# The calendar never published an auction that closed before its first day

Found by an independent model tester who played an exchange's week. The auction was charged and had no folders, and every later audit was unchained.

**Cause.** `Publisher` chose auctions by comparing their closes with `--from`, so a later `--from` also ended earlier days' curtailments.

**Fix.** The first round notes under `done` which auctions had settled before the calendar. All others are published. Publishing the whole history lost, since it may be archived.

**Cost.** One more file in the output folder.

**Test.** `CalendarBeginningTest`
