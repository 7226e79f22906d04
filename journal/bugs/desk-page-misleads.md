# Five places where the desk's page misled

**Found by** an independent model tester of the desk.

**How it showed.** An open dialog said that the trader had no bid, once the auction had settled or was cancelled. Borders that were ticked for one file stayed ticked for the next, whose preview then withdrew them.
A price that was lowered twice showed a failure beside the success. An instruction that was never sent was called not confirmed. After a curtailment no figure gave the net cost, and a phone showed only the uncut MW.

**Cause.** The dialog did not look at the auction's stage, and the ticks outlived their file. Each report was judged alone, and the backlog did not say whether anything was stored.

**Fix.** The dialog names the stage, and each file starts with no ticks. A report goes if the same user's later instructions have overridden all that is amiss in it. `/api/waiting` has `stored`. The awards give the net cost, and a narrow screen shows only that and the MW left.

**Test.** `again.test.ts`, `desk-firm.test.ts`, `desk-megawatts.test.ts` and `outage.test.ts`.
