# The table of accounts misled programs

Found by an independent model tester who played an exchange's week. Its JSON told a `read` key that bids held 0.00, and `exchange enrol` refused its CSV for the column `version`.

**Cause.** The JSON was the raw reply, and the import had not been told of the column.

**Fix.** The JSON leaves `held` out for such a key, and the import passes over `version`.

**Cost.** None.

**Test.** `AccountsTableTest`
