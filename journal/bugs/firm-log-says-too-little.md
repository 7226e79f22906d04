# The firm's log did not say what was done

**Found by** an independent model tester of the desk.

**How it showed.** A book for twelve borders was logged with eight, and so were a user's rights. A withdrawal showed only a line's hash, and placing bids again showed no rows.

**Cause.** Borders were kept only in a text that was cut at 300 characters. The rows were the request's, which for those actions only point to bids.

**Fix.** Borders are never cut, unless the call is refused. The result of a withdrawal, a replacement or `again` brings the bids that it was for, and those replace the request's rows. The new field is optional, so old logs read as before.

**Test.** `FirmTest.theLogNamesEveryBorderAndTheBidsThatWereEndedOrPlacedAgain`, and `desk-firm.test.ts`.
