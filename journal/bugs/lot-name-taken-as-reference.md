# A lot's name re-priced a bid on another lot

**Found by** an independent model tester of the trader's commands.

**How it showed.** The lots were 1, 2 and 3, and the trader's references were 1 and 2. Once its bid on lot 2 had ended, `bid replace 2 800` raised the bid with reference 2, on lot 3, and that was charged.

**Cause.** A word may be a lot, a reference or a slot, and `Finder` kept whichever of their bids still stood.

**Fix.** A word that is a lot where the trader has bid, and also names a bid on another lot, is a mistake whether or not those bids stand.

**Cost.** Such a bid must be named by its slot or in a file for the rest of the auction.

**Test.** `PlannerTest.aWordThatIsALotAndAReferenceNamesNeitherBidThoughOneHasEnded`, and the one after it.
