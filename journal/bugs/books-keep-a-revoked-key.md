# A program of books never turned to its new key

**Found by** an independent model tester of direct instructions.

**How it showed.** After a revocation 30 s before the close, all 23 books were refused, though the folder had the new key.

**Cause.** Only the refusal of a single row started a read. A book's is thrown, and went past that code.

**Fix.** `Sender`, through which every entry goes, starts the read whenever one of the exchange's orders stops an entry.

**Cost.** One more read after a command's refusal.

**Test.** `DirectInstructionsTest.aProgramOfBooksTurnsToItsNewKeyAfterARefusal`.
