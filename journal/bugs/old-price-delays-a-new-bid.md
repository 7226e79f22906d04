# A new bid's delay showed that an earlier book had its price

**Found by** an independent model tester of secrecy.

**How it showed.** After eight books of 4,000 rows, a new bid left 1.0 to 1.8 s after its command began if the first book had its price under another reference, and 0.4 to 0.8 s after if not.

**Cause.** A command reads the earlier books from its disk if a row may repeat one of theirs. It went by a hash of the lot, price and quantity alone.

**Fix.** The hashes have the reference and the line too, so only a repeat is delayed. Reading them for every bid would hide that as well, but would cost seconds near a close.

**Cost.** The `shortcut` file has 16 bytes for each earlier row, not 8. Rows that 4.0.0 sealed with no mark, or had already left out, keep the old hash.

**Test.** `MegawattBidsTest.earlierBooksAreReadFromTheDiskOnlyForARepeat`.
