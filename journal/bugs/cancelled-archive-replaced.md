# `archive` emptied a cancelled auction's file, and `unarchive` restored nothing

**Found by** a model's review of the code, and shown on real processes by an independent model tester of the operator's tools.

**How it showed.** After a disk was replaced, `archive` wrote 2,914 bytes over a file of 57,000. `unarchive` of the full file said "is in the store" and put nothing there.

**Cause.** Any store was taken to have all of a cancelled auction.

**Fix.** Both commands give the store what only the file has, so the new file is the union. Both refuse a cancelled auction that the store has yet to copy.

**Cost.** The earlier file is read twice more.

**Test.** `ArchivesTest.aCancelledAuctionsFileKeepsTheBidsThatANewDiskLacksAndBringsThemBack`.
