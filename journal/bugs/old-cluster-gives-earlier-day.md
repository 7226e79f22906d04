# After a handover, the old cluster's last day passed for the latest

**Found by** an independent model tester of the clients.

**How it showed.** A script that still had the old cluster file got Monday's settlement and winnings every day, with exit code 0.

**Cause.** The choice of the latest auction did not ask whether the cluster had a successor.

**Fix.** If it has, the command needs `--auction`, and says why.

**Test.** `BidsAcrossHandoverTest.theOldClustersLastAuctionDoesNotPassForTheLatest`.
