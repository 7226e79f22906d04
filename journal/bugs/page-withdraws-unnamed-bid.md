# The desk's page withdrew a bid that its file did not name

**Found by** an independent model tester of the clients.

**How it showed.** A withdrawal file named a reference that was gone, and another bid had its line. The preview passed the row over, but sending withdrew that other bid.

**Cause.** The page confirms a withdrawal by the slot in each step's `from`. In a step that is passed over, that is the line's new bid.

**The same mistake elsewhere.** The page rebuilt every confirmed row from its step, so a row with only a lot became a slot, and no longer ended a bid on its way. That was a known issue. And a book had no precondition at all,
so it withdrew a colleague's bid that came during the preview, as an independent model tester of the desk found.

**Fix.** The page sends the trader's own rows, with the slots that the preview showed. `Previewed` compares those with the read that the request is planned from.
A replacement or withdrawal is left out if a new bid has taken the place of its own. A book, a new bid or a placing again sends nothing if a line that it would override says something else now.
`Consent.to(plan)` gives Java programs the same. A book's report names what it withdrew.

**Cost.** A stopped book takes a second preview, which overrides, so that no script can hold it up. A row with only a lot now stops its file if a second bid has come to that lot, as on the command line.

**Tests.** `PreviewedTest`, and in `meant.test.ts` the two on "a withdrawal file's row" and the one after them.
