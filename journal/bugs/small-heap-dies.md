# A validator with a smaller heap than its peers died, and again at each start

**Found by** reading, and shown by an independent model tester under load.

**How it showed.** With 300 MiB among peers of 900, it said `ready` past its own limit, when it no longer voted. Then it ran out of memory three times in a row.

**Cause.** It voted for no batch past its room, but fetched every certified one, and read them all at a start.

**Fix.** `HeapBudget` weighs the auctions in memory. Past its limit a small heap says in its heartbeats that it does not vote, and its health is
`short of memory`. A little further on it stops fetching. After the settlement it refills the auction one owner's lanes at a time.

Only certified batches count for this. With loose and discarded ones a liar could have made every honest validator call itself down.
A heap of full size never stops, since no peer would hold more and the auction needs a quorum that has it all.

**Cost.** Such a validator does not help to open that auction.

**Test.** `SmallHeapTest.itHoldsOnlyWhatFitsAndCountsAsDownUntilTheAuctionEnds`.
