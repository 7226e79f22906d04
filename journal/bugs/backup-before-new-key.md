# A backup from before a new key could not withdraw its bid

**Found by** an independent model tester of the command line and the client.

**How it showed.** Both changes failed with "no account has this key", though the auction took that key.

**Cause.** Each instruction first asked for the balance, which only the present key may read.

**Fix.** A change is signed with its bid's key, and asks for the balance only if a deposit rises. A withdrawal can so be stored with no validator in
reach.

**Wrong turns.** Letting an old key read the balance would give it to a thief, so that was not built.

**Test.** `OldCopyTest.aCopyFromBeforeANewKeyChangesItsBidsAndOwnsUpToLaterAuctions`.
