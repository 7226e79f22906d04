# The library listed a confidential auction again as public

**Found by** an independent model tester of secrecy.

**How it showed.** The exchange's program cancelled a confidential auction and listed it with the default rules. `bid again` carried a bid over, and anyone could read it after the close.

**Cause.** Only the command line checked this.

**Fix.** The check has moved into `Exchange.list`. The ledger cannot make it, since it does not keep a cancelled auction's rules. So the trader's machine checks too: it carries no bid from a confidential listing into a public one, unless the trader places it anew.

**Cost.** Two more reads for a listing.

**Test.** `DisclosureTest`.
