# The calendar did not name a row of terms that matched nothing

Found by an independent model tester of the documents. With a border typed backwards, its lots got the reserve of `*`. `exchange list` names that row, and the calendar's log did not.

**Cause.** The calendar dropped the notes of a listing that succeeded.

**Fix.** It logs them with the answer.

**Cost.** A longer line for each listing.

**Test.** `CalendarTermsTest`
