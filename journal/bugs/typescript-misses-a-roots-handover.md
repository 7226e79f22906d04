# The TypeScript client could not follow a handover by a replaced root

**Found by** an independent model tester of the clients' guards.

**How it showed.** After `set-root` and a handover, `connect` returned the old cluster without a word.

**Cause.** Its layout of an order lacked the signers, which every key but the roster's adds. `connect` took the failure for "no handover".

**Fix.** The layout has the field. `connect` says so when it could not learn whether there was a handover.

**Cost.** None.

**Test.** `web/test/handover.test.ts`, with a real cluster's proof.
