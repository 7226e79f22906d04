# An open Change dialog sent megawatts that the trader never chose

Found by an independent model tester of the desk, in a browser.

**How it showed.** The dialog was open on 20 MW at 20 while another machine set a book. Enter then sent 90 MW at the typed price.

**Cause.** The dialog looked its bid up again by lot and line at every poll, and the field that the trader had not touched followed. A line is not a bid.

**Fix.** The dialog keeps the bid that it was opened on, and names it by lot and slot. If the table no longer has that bid, the dialog says so and goes through a preview.
It no longer sends the line, which had kept a replacement in an outage from following its reference to another line.

**Cost.** One more click when a bid changes under an open dialog. In the seconds before the page hears of a change, only the library's reading of the slot protects the trader.

**Test.** `desk-megawatts.test.ts`, "an open dialog takes nothing from the step". A test in `meant.test.ts` had demanded that the heading follow the line, and now demands the notice.
