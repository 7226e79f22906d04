# An unchanged row was lost when another row took its reference

**Found by** the oracle, in memory.

**How it showed.** Line 1 had 30 with a reference. A file had 30 on line 1 with none, and the reference on line 2. Only line 2 stood. Under the old rules both had the reference.

**Cause.** The first row was taken for a repeat, so its bid kept the mark.

**Fix.** A row repeats no bid whose reference another row has.

**Test.** `WrongBidTest.anUnchangedRowStaysWhenAnotherTakesItsReference`.
