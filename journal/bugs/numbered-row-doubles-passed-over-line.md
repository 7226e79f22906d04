# A numbered row doubled the bid on a line whose row was passed over

**Found by** [the oracle](../oracle.md), in memory.

**How it showed.** Line 1 had 40 and then 50. A file gave line 1 the 40 again, and line 2 the 50. The first row was passed over, so 50 stood twice.

**Cause.** `OtherLines` took every line that a file names to change.

**Fix.** A line whose row is passed over counts as one that the file does not name. The file then needs `--further`, which is the only cost.

**Test.** `WrongBidTest.norABidOnALineWhoseRowIsPassedOver`.
