# A repeat bid in the successor cluster's auction of the same name

**Found by** an independent model tester of the command line and the client.

**How it showed.** After a handover the same command bid again, and the account paid twice.

**Cause.** Only the present cluster's auctions were searched for another meaning.

**Fix.** Each store names its auction. In a successor, a command must give the id if the folder has bids under that name elsewhere, or in a store with
no name, and must always name its auction. A first try that left no trace in the folder is still not noticed, since no validator knows the
predecessor's names.

**Wrong turns.** Asking for the id always would close that gap, and break every script that names its auction, for good.

**Cost.** One more small file is written before an auction's first bid.

**Test.** `BidsAcrossHandoverTest`.
