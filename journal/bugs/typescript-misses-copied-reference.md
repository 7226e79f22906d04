# TypeScript did not know the reference of a bid that was placed again

**Found by** a model tester, in both tries, before the release.

**How it showed.** A step with the reference `peak` stood on line 1. After a postponement and `bid again`, `sealer.withdrawal({ lot, reference: "peak" })` was acknowledged on the reference's own line, and the step won.
Before the postponement the sealer had thrown.

**Cause.** A copy keeps the mark of the cancelled listing, and the sealer worked out only that of its own.

**Fix.** If the account has any marked entry, `client.lines` reads the cancelled listings before this one, once for each sealer. The sealer then tries the reference's mark in each, as Java does.

**Test.** `again.test.ts`.
