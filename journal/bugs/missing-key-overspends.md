# A machine that lacked one key overspent untold

**Found by** an independent model tester of the trader's commands.

**How it showed.** After a planned key change, two auctions with credit limits took different keys. One machine set a book of 900 in one, and a machine with only the other key then did so in the other. The funds were 1,000, both exited with 0, and a bid was unfunded.

**Cause.** For an auction that it cannot read, a folder took what validators say is held. They cannot see an exposure. That figure was also compared with the known deposits *and* exposures, where it should add to the exposures.

**Fix.** Every command and `account show` say that the exposure is not known, as for a write-only bid, and commands exit with 1. Unseen deposits now add to known exposures, and such a bid is refused.

**Test.** `UnreadExposureTest`.
