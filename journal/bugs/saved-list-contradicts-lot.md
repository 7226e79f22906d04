# A saved list was set on a lot that had changed

**Found by** an independent model tester of the clients, on real processes.

**How it showed.** A row that said `DE>FR` and 15 minutes was set, with exit code 0, on a lot that a postponement had made `FR>DE` and 240 minutes. The trader paid 16 times as much. Python refused the same row.

**Cause.** A list's columns of delivery were passed over, and nothing compared them with the listing.

**Fix.** A new bid carries those cells to the planner, also through the page, and is refused if its lot has others. So does a new amount. The first fix left those out, on the wrong guess that a changed lot has no bid to change: a later tester re-priced the waiting ones. **Cost:** to use a list on another day, delete those columns.

**Test.** `MegawattBidsTest.aSavedListIsSetOnlyIfItsLotsDeliverWhatItSays`.
