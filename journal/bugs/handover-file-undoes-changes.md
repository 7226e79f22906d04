# After a handover, the day's file undid withdrawals and lowered prices

**Found by** an independent model tester of the trader's clients.

**How it showed.** An auction was cancelled for a handover, and listed again in the new cluster. `bid again` said that the account had had no bids. The day's file then placed
a withdrawn bid and a lowered one at their first prices, and 5,400 was charged for 2,600.

**Cause.** Only the present cluster's cancelled listings were consulted, though the folder has the old one's store and name.

**Fix.** Until an auction of that name has been held in the new cluster, a bid that those stores show as taken back needs `--force` (`BeforeHandover`). `bid again` says that it does not reach back, and where to see what stood.

Another tester found two faults in the first version. It took a listing with no receipts for the latest, and two days' auctions of one name for a postponed one, which refused a price from the day before last.

**What lost.** Carrying the bids over. The new cluster cannot say whether the old auction was cancelled or held, or whether the folder lacks any of its changes.

**Cost.** If the old auction was held and the folder never asked for its result, such a row needs `--force` too, in one auction. At most the eight newest stores of the name are read. Those from before 3.0.0 have no name, and count if they were written in the last two days.

**Test.** `BidsAcrossHandoverTest.whatWasTakenBackBeforeTheHandoverIsNotPlacedAgainUnasked` and the case after it.
