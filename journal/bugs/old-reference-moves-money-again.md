# Money moved again under a very old reference

**Found by** a model reviewer of the manual, which calls every order safe to give twice.

**Cause.** The ledger kept the latest 65,536 references, and took an older one for new. They are in every checkpoint, so the fix had to wait for [editions](../editions.md).

**Fix.** A reference that leaves the latest 65,536 stays as 64-bit hashes of its name and content, in checkpoints and through handovers. A repeat is recognised, and other content is refused, as for a recent one.

**Rejected.** A hash of the name alone could only refuse, as "used for a different order", which invites a new reference for the same money. A Bloom filter or a cap would bound the memory, but in the end refuse new references.

**Cost.** 16 bytes for each order in memory and in each checkpoint, without limit: 58 MB after ten years of 1,000 orders a day. Each new order scans them. What a ledger had forgotten before it changed its rules stays forgotten.

**Test.** `OldReferenceTest`.
