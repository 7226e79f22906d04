# A withdrawn bid came back as `17.0`

**Found by** an independent model reader of 5.0.0, as a lead.

**How it showed.** A bid with the reference `17` was withdrawn. The same row was then sent with `17.0`, as pandas writes it once the column has a gap, and was placed afresh. So was `42` for `0042`.

**Cause.** References are compared as text.

**Fix.** `Respellings` stops a row whose reference is new to its lot, if the lot has had the same whole number in another form. Refusing every `17.0` would stop those who always write it so, and rewriting it would be a guess.

**Cost.** One lot cannot get `1` and `01` from separate commands. A fresh numeric reference on a lot that has bids takes up to 16 more hashes.

**Not covered.** A row that is sent with no read, and forms wider than 12 digits.

**Test.** `StandbyTest.aWithdrawnBidDoesNotComeBackBecauseAProgramHasRespeltItsReference`.
