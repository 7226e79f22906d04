# A repeat bid in the successor cluster's auction of the same name

**Found by** an independent model tester of the command line and the client.

**How it showed.** After a handover the same command bid again, and the account paid twice.

**Cause.** Only the present cluster's auctions were searched for another meaning.

**Fix.** Each store names its auction. In a successor, a command must give the id if the folder has bids under that name elsewhere, or in a store with
no name, and must always name its auction. That missed a first try that left no trace in the folder. So the new ledger now keeps the names of its predecessors' auctions, which
are in the state that it inherits, and the command asks for its name.

**What has no fix.** A handover that 2.0.0 logged must replay to the checkpoints that it had, which hold no names. There the folder is still the only witness.

**Wrong turns.** Asking for the id always would close that gap, and break every script that names its auction, for good.

**Cost.** One more small file is written before an auction's first bid. In a successor, a command that bids by name makes one more read.

**Test.** `BidsAcrossHandoverTest`, and `LedgerTest.anHeirKeepsItsPredecessorsAuctionNamesAlsoAcrossASnapshot`. `LedgerTest.soDoesOneThatTookOverUnderAnEarlierRelease` is expected to fail.
