# A machine that lacked one key overspent untold

**Found by** an independent model tester of the trader's commands.

**How it showed.** After a planned key change, two auctions with credit limits took different keys. One machine set a book of 900 in one, and a machine with only the other key then did so in the other. The funds were 1,000, both exited with 0, and a bid was unfunded.

**Cause.** For an auction that it cannot read, a folder took what validators say is held. They cannot see an exposure. That figure was also compared with the known deposits *and* exposures, where it should add to the exposures.

**Fix.** Every command and `account show` say that the exposure is not known, as for a write-only bid, and commands exit with 1. Unseen deposits now add to known exposures, and such a bid is refused.

**The second round.** That only warned, after the bid was sent. A request that needs more funds is now the slip `unread` while the folder lacks the key of another auction with a credit limit, unless it has read that no bid is there.
Lowering and withdrawing go through. The cost is that such a machine needs the key, or `--allow unread`, even if the funds would do.

**Test.** `UnreadExposureTest`.
