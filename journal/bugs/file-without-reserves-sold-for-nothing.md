# A file with no column of reserves was sold for nothing

Found by an independent model tester who played an exchange's week. The table of `auction lots`, given to `postpone`, was listed "with sealed reserves", and 70 MW went for 0.00 in place of 350.00.

**Cause.** `Imports.LOTS` gave a divisible lot the reserve 0 if the column was absent, and `--terms` did the same.

**Fix.** Both files need the column. The answer counts the lots whose reserve is 0, also as `withoutReserve` in JSON.

**Cost.** A file with no reserves needs a column of zeros.

**Test.** `OfferedTermsTest.aFileOfLotsNeedsItsReserves`. `LotsFileTest` had pinned the old default.
