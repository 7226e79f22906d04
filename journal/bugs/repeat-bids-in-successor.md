# A repeat bid in the successor cluster's auction of the same name

**Found by** an independent model tester of the command line and the client.

**How it showed.** After a handover the same command bid again, and the account paid twice.

**Cause.** Only the present cluster's auctions were searched for another meaning.

**Fix.** Each store names its auction. In a successor, a command must give the id if the folder has bids under that name elsewhere, or in a store with
no name, and must always name its auction. That missed a first try that left no trace in the folder. So the new ledger now keeps the names of its predecessors' auctions, which
are in the state that it inherits, and the command asks for its name.

A handover that 2.0.0 logged must replay to the checkpoints that it had, which hold no names. We first wrote that this had no fix. But the names are in the inherited pages, which are in the log's first blocks,
so `LoggedNames` reads them there, once after a start. On processes that 2.0.0 had handed over to, the repeat from an old copy of the folder bid again before this change, and is refused with it.

At the next handover only the checkpoint passes on, and the ledger cannot depend on blocks that a process has yet to fetch. So `hand-over` first reads the names from those blocks, and logs them in a new order, *recall*.
On three clusters of real processes, of which 2.0.0 had made the first two, a `cancel` from the first hit the third's auction before this change, and is refused with it.
A handover from a successor takes one more order. If that ledger holds no names it takes two, and needs a validator that has the log's first blocks.

**What has no fix.** If 2.0.0 made the next handover too, no block or checkpoint of the third cluster has the first one's names, and the earlier clusters may be gone. It is then the same whether or not a name was used.
Validators of 3.0.0 cannot refuse a handover that 2.0.0's command orders, since that is promised to keep working.

**Wrong turns.** Asking for the id always would close that gap, and break every script that names its auction, for good.

**Cost.** One more small file is written before an auction's first bid. In a successor, a command that bids by name makes one more read.

**Test.** `BidsAcrossHandoverTest`, and `LedgerTest.anHeirKeepsItsPredecessorsAuctionNamesAlsoAcrossASnapshot`. The two cases after it and `HandoverTest` cover a handover of 2.0.0. `LedgerTest.alsoIfAnEarlierReleaseMakesThatHandoverToo` is expected to fail.
