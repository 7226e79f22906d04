# A repeat bid in the successor cluster's auction of the same name

**Found by** an independent model tester of the command line and the client.

**How it showed.** After a handover the same command bid again, and the account paid twice.

**Cause.** Only the present cluster's auctions were searched for another meaning.

**Fix.** Each store names its auction. In a successor, a command must give the id if the folder has bids under that name elsewhere, or in a store with
no name, and must always name its auction. That missed a first try that left no trace in the folder. So the new ledger now keeps the names of its predecessors' auctions, which
are in the state that it inherits, and the command asks for its name.

A handover that 2.0.0 logged must replay to the checkpoints that it had, which hold no names. We first wrote that this had no fix. But the names are in the inherited pages, which are in the log's first blocks,
so `LoggedNames` reads them there, once after a start. On processes that 2.0.0 had handed over to, the repeat from an old copy of the folder bid again before this change, and is refused with it.

**What stays open.** At the next handover only the checkpoint passes on, so those names are lost. Carrying them would need a new order in the log, since the ledger cannot depend on blocks that a process which joined from a snapshot has yet to fetch.
That was not built. It takes a command that is repeated two handovers late.

**Wrong turns.** Asking for the id always would close that gap, and break every script that names its auction, for good.

**Cost.** One more small file is written before an auction's first bid. In a successor, a command that bids by name makes one more read.

**Test.** `BidsAcrossHandoverTest`, and `LedgerTest.anHeirKeepsItsPredecessorsAuctionNamesAlsoAcrossASnapshot`. The case after it covers a handover of 2.0.0, and `LedgerTest.andHandsThemOnToItsOwnHeir` is expected to fail.
