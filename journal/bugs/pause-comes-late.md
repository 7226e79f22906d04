# A refused stranger's pause could come after its next request

**Found by** a test that failed on a busy machine, in 8 runs of 60.

**Cause.** A connection that moved to an HTTP thread was told of that by the strangers' thread, which has a low priority. Until then its tasks went by way of that thread,
while the new one was already serving it. The first guess was that the new gate on the HTTP threads resumed reading, and a trace showed that it did not.

**Fix.** The new thread records the move itself, before it serves anything. No run of 60 failed after that.

**Test.** `HttpsServerTest.aStrangerIsNotReadForAWhileAfterRefusalsButAnAccountIs`, which shows it only under load.
