# With the old cluster file, commands denied a bid that stood

**Found by** an independent model tester of the trader's clients.

**How it showed.** An auction was cancelled, handed over and listed again, and 1,900 stood there. With the old cluster file, `bid withdraw` said that there was no such bid, and `bid list` that none counts.

**Cause.** Both spoke of the old auction of that name, and neither asked whether the cluster has a successor.

**Fix.** They ask if the auction has ended. A command that bids then fails, and says that the new cluster file is needed. `bid list` and `auction list` say so beside what they show, since old auctions may still be looked at.

**Cost.** One more read, for an auction that has ended.

**Test.** `BidsAcrossHandoverTest.theOldClustersAuctionDoesNotPassForItsNamesake`.
