# A capacity document's revision counted only if an order read it whole

Found by an independent model tester of the operators' tools.

After a cancellation had been refused, the earlier revision was listed. And the calendar's alert for a cut ended when the earlier revision was delivered again.

`CapacityDocument` refuses before it notes the revision, and `Lister.differs` notes none. `UnusedRevisionsTest` shows both.

**Fix.** `CapacityFiles` is the one way in which the commands and the calendar read such a document, and it notes the revision before anything can refuse it.

**Cost.** The document is parsed twice.
