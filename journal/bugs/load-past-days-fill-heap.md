# Settled days stayed on the heap once anyone had read a bid

**Found by** an independent model tester of load.

**How it showed.** With 40,000 accounts and one read after each settlement, each day left 7 MB behind. Validators of 400 MB exited after 22 to 27 days.

**Cause.** `EndedIndexes` kept indexes up to 18 million entries, whatever the heap. An index also had four objects for every key, which that weight left out.

**Fix.** An index counts its bytes, and those of ended auctions get a sixteenth of the heap. One that is larger moves its rows to mapped files. They are held softly, so they cannot be what fills the heap.
An index now chains a key's entries in its rows, and keeps objects only for a key with 32 or more that has asked. So a liar's made-up keys cost none either.

**The same mistake elsewhere.** The index of an open auction stayed after its settlement, until somebody asked about another. It now goes when the auction leaves memory.

**Cost.** 8 more bytes in an index's row, and fewer for each key. A past day that has been dropped is read from the disk again.

**Test.** `EndedIndexesTest`.
