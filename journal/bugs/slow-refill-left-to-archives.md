# A slow refill was given up as archived

**Found by** an independent model tester of the operator's tools.

**How it showed.** Two of six validators had archived an auction. A new disk on a slow link stopped in mid-download, marked it as archived and became ready. Its word then made later disks
give up at once, until no validator had the auction.

**Cause.** Progress was counted in firm batches, and none is firm until a lane has come down to its first batch. The peers' silence also passed for their lacking the auction.

**Fix.** Any batch is progress. Every peer now answers whether it has all of the auction, and it is left to the archives only once q-1 say that they have not, and 2q-n that they have
archived it. The rows follow the same rule. While a living peer may have it, the patience is 5 minutes and not 10 s.

**Cost.** If over n-q peers are silent, a new disk stays unready where it used to give up. A liar that claims an auction and gives nothing delays the giving up by 5 minutes.

**Test.** `SlowRefillTest`, and `RefillTest`, whose peers that have not archived now say so, and which also checks that their silence is not enough.
