# A replacement with no receipt was called "replaced", with exit code 0

**Found by** an independent model tester of the command line and the client.

**How it showed.** From a restored folder, `bid replace` got no answer, printed `replaced` and exited with 0. The old price was paid.

**Cause.** The comparison found a higher revision, which made the new entry `replaced`. A higher one was sealed only after a receipt, and the exit
code took `replaced` for success.

**Fix.** `Changes` seals a higher revision as soon as the comparison shows the need, even one from fewer than a quorum, and stops waiting for the void
entry. Only `acknowledged` exits with 0.

**Test.** `OldCopyTest.aReplacementWithNoReceiptIsNoSuccessAndIsAlreadyHighEnough`.
