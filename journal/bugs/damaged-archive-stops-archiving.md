# One damaged archive stopped every `archive`

**Found by** an independent model tester of the operator's tools, by reading.

**How it showed.** An old auction had been brought back, and its file was then damaged. Each `archive` failed at that auction, so no later one was moved.
A damaged file whose winners the store lacked did the same just before the compaction, so no room was freed.

**Cause.** The command ended at its first error.

**Fix.** A file that cannot be read, or is not this auction's, is left as it is, with its auction. The command moves the others and frees their room. It then names each such file, and fails. It cost nothing.

**Test.** `ArchivesTest.aDamagedFileKeepsOnlyItsOwnAuctionInTheStore`.
