# After a handover, no desk gave an old auction's awards

**Found by** an independent model tester of the connectors.

**How it showed.** A program could not fetch the awards of an auction that the old cluster had charged, though `account winnings` could.

**Cause.** The desk asked only the present cluster.

**Fix.** Every route finds its auction through `Desk.locate`, which also knows the clusters from the file's onward. The overview lists their auctions from the folder, so a cluster that has stopped holds up nothing else.

**Cost.** A client for each earlier cluster, and up to 3 s for a new desk's first overview if one is silent.

**Test.** `aDeskReadsAnOldAuctionFromItsOwnCluster` in `FollowingHandoversTest`.
