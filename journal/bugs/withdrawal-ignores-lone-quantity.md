# A withdrawal's quantity is ignored if it has no amount

Found by an independent model tester of the clients.

**How it shows.** A curve had 70 MW and 50 MW, and the second step has been withdrawn. A file with the columns `lot` and `quantity` withdraws 50 MW. That takes out the 70 MW, and exits with 0.

**Cause.** `BidName.withdrawnIn` reads the quantity only if the amount is filled.

**Fix.** A name holds the amount and the quantity apart, in files and at the desk, and the bid must fit each that is given.

**Test.** `LoneQuantityTest`.
