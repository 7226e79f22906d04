# A separator at the end of every line hid a missing cell

**Found by** an independent model tester of the exchange's files, trying [the first fix](ragged-row.md).

**How it showed.** `wind;150.00;98000.00;` under `account;note;amount;balance;` credited 98,000.00, with exit code 0.

**Cause.** The row's empty last cell was counted, and the header's was not.

**Fix.** A row that ends with a separator is measured against the header with its own. The same holds if only the rows end so, and one of them is wider than the header.

**Cost.** None.

**Test.** `TypedTextTest.aRowWithTwoReadingsIsRefused`.
