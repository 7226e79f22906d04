# A row that the trader's own file marked as cancelled was placed

**Found by** an independent model tester of the clients, on real processes.

**How it showed.** A file `lot,amount,state` with a row `cancelled` was sent with exit code 0, and the trader paid for it. A column `slot` with hours put two rows on one lot.

**Cause.** The columns of a list were passed over in any file, and only the states that Gavel writes for ended bids were refused.

**Fix.** A `state` must be one that Gavel writes for a live bid. A `state`, `slot` or `filled` that a file does not read is allowed only in a list, which is known by its stamps. A first try asked for the stamps in a file of new bids too, which refused lists with fewer columns for no gain.

**Test.** `PassedOverTest.aTradersOwnColumnIsNotTakenForOneOfAList` and `norIsItsOwnStateInAFileOfChanges`.
